# W219: a backup after an interrupted `recover` changed a past answer

**Found by** a model that tested the operator's tools. It killed `recover` shortly before its end, and backed up the stopped folders. The restored database answered a lost date with an older value.

**Cause.** A recovery appends a watermark at the present before it records the fork. Running nodes wait for the fork, but the folders were read as they lay, so the watermark passed for the parent's.

**Fix.** If the log's era is ahead of the catalog's, a backup or salvage of folders ends at the instant of its last transaction. A restore then has every later date as lost. Refusing would have left a salvage with nothing.

**Cost.** None.

**Test.** `RecoveryTest.foldersOfAnUnfinishedRecoverySettleNoLostDate`.
