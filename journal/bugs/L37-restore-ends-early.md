# L37: a backup without its newest manifests restored too early, and exited with 0

**Found by** a model that reproduced what the manual admitted. `restore` brought back 21 of 41 transactions, though the store had them all. If an indexer had sealed them, it did not even warn.

**Cause.** Only a manifest said what a backup held. Later pieces gave a warning at most, because an interrupted backup leaves them too.

**Fix.** A reader follows every piece that continues the manifest's Merkle tree (`LogChain`, `UnlistedLog`), and takes the tables of refused keys that came with them. If it sees log beyond that, or a damaged piece that may be, `verify` fails, and so does `restore` without `--as-of`.

That rule would have failed sound backups, so the writer changed too.

| What looked like a loss | Now |
| --- | --- |
| Segments were copied newest first, eight at once, so an interruption left a gap | Log past the backup's end is stored in order, one piece at a time |
| The next backup deleted unlisted pieces, under a restore that used them | They stay for as long as the manifest that they follow |
| A refused backup of a rewritten history left its log | The histories are compared before anything is stored |
| A listing beside a running backup can miss a piece and show the next | A gap counts only if a second listing does not close it |

After a `recover`, the new history may continue the old manifest's tree, and would be restored under its parent's name. [W221](W221-parents-log-after-recover.md) says how the two are told apart.

At first revocations were only in manifests, so such a restore let revoked holders back in. They are now also in a file among the pieces (`AccessCopies`), which is stored before the log that follows. Each manifest names its file. If that is gone, none has replaced it and log follows, a later one has been lost, and the restore needs `--as-of`.

A note beside every piece of log was considered. It would double the puts, and log whose note was lost could not be used.

**Limit.** A store that loses its last pieces too still looks like an earlier backup. So does one that loses all three copies of the very first revocation.

**Cost.** New log is not copied in parallel, except in a first backup. A store with unlisted pieces has all its manifests read as it is opened. Each change of the revocations costs one more put and a delete.

**Tests.** `LostFilesTest`, and `BackupTest.aPowerLossAtAnyMomentLeavesTheOldBackupOrTheNew`, which now also opens each interrupted backup for a restore.
