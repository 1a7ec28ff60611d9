# W160: a backup that had lost its newest manifest verified as the earlier one

**Cause.** The manifest with the highest number counts, and nothing else said what that number was. `verify` printed Sound, and a restore silently ended early.

**Fix.** After each manifest, the writer puts a copy of it in `latest-manifest`. Readers take the later of the two. `verify` names the missing file, while a restore and the next backup go on from the copy.
A file with only the number would have shown the loss too, but would have needed an operator in the middle of a disaster.

If both are lost, later pieces of the log may be left. A follower that was killed between a piece and its manifest leaves the same, as any disaster may, so that is a warning and no refusal.
A store that was put back whole leaves no evidence. That is now among [the assumptions](../../docs/reference/promises.md#what-is-assumed).

**Cost.** One more put for each shipment, after its transactions are safe.

**Tests.** `BackupStoreTest.aLostNewestManifestIsReportedAndLosesNothing` and `logThatNoManifestListsIsPointedOut`.
