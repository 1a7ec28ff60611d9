# W222: an interrupted backup restored log past its refusals and revocations

**Found by** a model that tried to break the fix of [L37](L37-restore-ends-early.md). A payment that was refused before the fork committed after it, and a revoked token read.

**Cause.** Since that fix, log counts as soon as it is stored. Refusals and revocations still came after it, with the manifest.

**Fix.** If they have changed, a manifest with the old end gets them before any later log is stored.

**Cost.** A shipment that follows a new refusal or revocation writes two manifests.

**Test.** `LostFilesTest.logIsNotStoredBeforeTheRefusalsAndRevocationsThatItFollows`.
