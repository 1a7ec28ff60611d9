# W221: a parent's unlisted log was restored under its recovered child's name

**Found by** a model that tried to break the fix of [L37](L37-restore-ends-early.md). A backup was killed between its piece and its manifest, `recover` lost those transactions, and the child was backed up to the same place.

**Cause.** That fix guarded against a child's log after its parent's manifest, and not the reverse.

**Fix.** A recovered database's first backup refuses a place that has its parent's log past the fork. That may be the only copy of acknowledged transactions, so it is not deleted.

That left three cases, which a model found by reading and tests then showed.

| Case | What happened |
| --- | --- |
| A put of the parent's arrived after the child's first backup | The child's backup ended at t = 14 and not 11, with the parent's lost transactions |
| A backup was refused only after it had written its mark in `forks/` | The parent's unlisted log was no longer followed |
| A second recovery lost the first child's unlisted log | The mark made the check pass |

No check at one moment can stop a later put. So a recovered database now puts its identity before the name of each piece, and unlisted log is followed only under the manifest's own. Listed pieces are also looked for under the ancestors' names, so nothing is copied twice. The mark is no longer written. The refusal comes before any piece is stored, and looks at each ancestor's pieces.

Refusing every place that has a parent's backup would have been simpler, but the service would then protect nothing after a `recover`. The era could not go into jobs' numbers, since those of indexers are not the backup's to choose.

**Cost.** The child needs a new place if it lost any of the log there. Reading or deleting an inherited piece takes one more request for each recovery. Release 0.5.0 cannot restore such a backup, and says that pieces are missing.

**Tests.** In `RecoveryTest`: `unlistedLogThatARecoveryLostDoesNotBecomeItsOwn` and the three after it.
