# A reissue without storage does not look for unsigned tokens

Found by a model that tested the operator's tools. **It is open.**

**How it shows.** With an unsigned token in the cluster and storage away, `credentials --reissue` exits with 0, and only says to run `varve token sync`.

**Cause.** It takes any failure to merge the access list for a cluster that is down.

**An attempt that was undone.** Failing whenever storage does not answer passed the test. But its reader pointed out that storage may be down just because it needs new certificates, which would leave no way out. That was not run.

**Test.** `OldDirectoryTest.nothingIsReissuedUnlessTheClusterWasAskedForUnsignedTokens` is expected to fail.
