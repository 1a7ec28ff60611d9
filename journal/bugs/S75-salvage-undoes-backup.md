# S75: a salvage into an existing backup erased its revocations and refused keys

**Found by** a model that tested the operator's tools. The survivor had been down while a token was revoked and a payment refused. After the restore, the token read and the payment committed.

**Cause.** Only the log was compared with the earlier backup. Everything else came from the source alone.

**Fix.** Revocations are always merged. After a salvage or a recovery, the backup keeps the tables of refused keys that it had, in every later manifest. Keeping them always would never let a merged table go.

**Cost.** Those tables stay in the backup for good.

**Test.** `LostFilesTest.aSalvageTakesNoRefusalOrRevocationFromAnEarlierBackup`.
