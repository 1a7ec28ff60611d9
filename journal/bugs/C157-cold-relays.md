# C157: cold relays stayed cold under load

**Cause.** A relay kept nothing across a start, and each one read every open claim from the runs. Meanwhile each read was a miss, and misses took the cores that loading needed.

**Fix.** A relay [starts from its own file or from another relay](../relay-restart.md). With neither, it loads a third faster, and relays divide that work.
Meanwhile it gives calls [an eighth of its time](../cold-and-overloaded-relays.md), and refuses the rest.

**Cost.** A relay has a data directory, which holds facts. It writes up to 8 KiB there for each transaction. It answers nobody while it restores.

**Not shown.** `testing/checks/cold_relays.py` wipes every relay under load, and needs 32 cores. It has not been run since, so it keeps its mark.
