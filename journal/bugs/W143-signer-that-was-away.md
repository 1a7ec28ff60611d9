# W143: an indexer that was away signed a contradicting checkpoint, and `verify` missed a forged ref

Found by a model that read what [S18](S18-second-signer.md) and [S8](S8-verify-log-files.md) had left.

## The signer

**How it showed.** indexer-1 signed t = 13 while indexer-2 was down. The log was put back to 11, by old disks or by `recover`. With indexer-1 down, indexer-2 signed another 13.

**Cause.** A signer went on without the silent ones.

**Fix.** Silence hides nothing unless the log has lost commits. It cannot lose any while a quorum of the same incarnations goes on voting. Each indexer keeps the voters' incarnations from when it last heard from all the others, and carries them forward each second while a quorum is unchanged (`Continuity`). Beside a silent indexer it signs only if that quorum still votes after it has read the tree.

An indexer with no data directory signs nothing, which also removes the ledger's temporary file. An embedded database now keeps what it has signed.

**Rejected, by reasoning.** Needing every indexer for each signature: with two, either one's loss would stop all exports. Keeping checkpoints in the log group: that is what gets put back.

**Limit.** If the log is put back and no listed indexer still has the checkpoint, nothing in the cluster knows of it. Only the auditor's kept copy shows the fork. After a `recover` that could be avoided, and is [W154](W154-checkpoint-after-recovery.md). The incarnations are the members' word, so storage that lies is caught only while the indexers hear each other.

**Cost.** Each indexer probes each member once a second. A signature takes two more quorum calls while another indexer is silent, and none otherwise. After a `recover`, or a restart of most members within about a second, signing waits until the indexers have met.

**Tests.** In audit's `RecoveryTest`, `anIndexerThatWasAwaySignsNoLogThatMayHaveBeenPutBack` failed first, and `oneIndexerGoesOnSigningThroughARollingRestart` guards the other side. `ExportTest.anIndexerWithNoDataOrNoKeySignsNothingAndHoldsNobodyUp`.

## The forged ref

**Cause.** `Holdings` compared only values that were known to be committed. The next read commits the accepted value with the highest ballot.

**Fix.** It reports that value if no member knows it to be committed, and it either would undo a committed version or belongs to a ref that only an operator may change. Other refs are left so by any crash, and a storage node may set them anyway. A running group that shows such a value is asked again after 5 s.

**Limit.** An operator's command that was cut short is reported too, and the message says so. Once a read has committed a forged value, it is like any other. Only signatures on the access list could show it then, which were not built: that is [S43](S43-committed-forged-access-list.md).

**Tests.** `HoldingsTest.aForgedValueIsFoundRunningOrStopped` failed first.
