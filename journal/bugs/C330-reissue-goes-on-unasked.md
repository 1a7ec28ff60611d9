# C330: a reissue without storage did not look for unsigned tokens

Found by a model that tested the operator's tools.

**How it showed.** With an unsigned token in the cluster and storage away, `credentials --reissue` exited with 0, and only said to run `varve token sync`. That token then stopped working.

**Cause.** It took any failure to merge the access list for a cluster that is down.

**Fix.** It fails as `unavailable`, and reissues nothing. Only a directory that does not yet ask for signed tokens needs storage.

**Undone once.** A reader feared that storage may be down just because it needs new certificates, which would leave no way out. That cannot be.
Certificates never expire, and a reissue keeps each one's key, name, role, hosts and serial number, so it changes nothing that nodes check of each other. It cannot mend a damaged file, since it reads each.

**Rejected, by reasoning.** Reissuing without asking for signed tokens: the operator would have to hand out every file twice, and might take the check for done.

**Cost.** The first reissue in a cluster that 0.5.0 made needs storage to be up. It is not on the path of a read or a commit.

**Test.** `OldDirectoryTest.nothingIsReissuedUnlessTheClusterWasAskedForUnsignedTokens` failed without the fix. It starts storage after the refusal, and then reissues.
