# L55: a peer that knew the present group believed a former group's writer

Found by the simulation, once a former group's clients lived on: seeds 1,000,009, 11, 30 and 43 of the first 50 with `--growth`.

**How it showed.** A host ran from an image of the time before its group grew. A sound peer acknowledged writes through its transactor, under numbers that were taken, and passed on its conflicts. On the real programs, in one run, it acknowledged two writes that were then lost.

**Cause.** Only the members' replies named their group. [L42](L42-an-old-host-outranked-the-majority.md) took every client of a former group for one that knew no better.

**Fix.** Each reply or refusal of a transactor, relay or indexer ends with the generation on which it rests. A caller whose group has left that behind takes it for no reply. A node states a later generation only once its [check](W261-a-client-asked-once.md) has let it go on.

**Rejected, by reasoning.** Putting it in the greeting: a peer may learn of the present group after it has connected.

**Cost.** One byte in a reply, which 0.5.0 passes over. A relay that reaches no member for 5 s after a change of the group is left by its peers.

**Limit.** A transactor of 0.5.0 states nothing, and must be believed during an upgrade.

**Tests.** `GrowingClusterTest.aFormerGroupsClientsLiveOnAndMisleadNobody`, and `testing/checks/peer_beside_an_old_image.py`.
