# C183: small faults in what commands report and leave behind

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| `verify --backup` said nothing when only `latest-manifest` was missing | A first backup that is killed before its last put looks the same, so it was not counted as damage | A warning from each command that opens the backup. It is still sound, so the exit code stays. This costs one or two listings | `BackupStoreTest` |
| After a takeover, an import into a new database said that "3 were saved before" | The new writer finds their keys saved, and cannot know by whom | The importer counts those that it sent twice, as `Progress.resent`, and the summary gives them apart | `ImportTest` |
| `bin/bench` left pid files, whose numbers other processes got later | Varve trusts a pid file only while it is locked, and never deletes one. `kill` knows nothing of the lock | The harness deletes a node's file once the node has ended | `FleetTest` |

To count the resent transactions as imported would be a guess: in any order, or beside a second run, another run may have saved them. Their facts would also be missing from the total.

`FullHeapTest` passed without the catch in `NetworkLoops`. The loop did die, but the client connected again and got another. The test now gives that very loop a task, and fails without the catch.
