# C301: one manifest with a future date stopped all pruning

**Found by** a model that tested the operator's tools.

**Cause.** Expiry stopped at the first manifest that was not six hours old.

**Fix.** Since [C290](C290-backup-clock-deletes-pieces.md), only 0.5.0 or the backup of a stopped cluster can write such a date. Expiry now passes over it.

**Test.** `BackupStoreTest.aManifestFromTheFutureHoldsUpNoOthers`. The finder's script lets days pass by the backup's own clock, which no longer counts, so it cannot pass.
