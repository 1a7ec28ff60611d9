# C160: `hosts.sh import` failed

**Cause.** `pack` ran `varve init`, and every host got a copy of that directory. `varve create` has since come to refuse
a copy, and nothing ran the script.

**Fix.** The new step `init` runs on the host that will import, which keeps the original. The other hosts get copies.
`testing/checks/bench_on_hosts.py` runs the steps in CI, with a copy of the bundle for each host.

**Cost.** One more copy between machines before the nodes start. Creating the database through the internal API would
have saved that, but would skip the check that users meet, and tie the script to one version.
