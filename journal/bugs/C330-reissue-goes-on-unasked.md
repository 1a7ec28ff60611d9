# C330: `credentials --reissue` went on when it could not ask for unsigned tokens

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** With an unsigned token in the cluster and storage away, the command succeeded. The manual says that it refuses, since nodes would then shut out that token's holder.

**Cause.** Any failure of its first merge was taken for a stopped cluster, for which the check was left out.

**Fix.** That branch is gone. The command fails with the merge's error, and reissues nothing. A stopped cluster is no exception, since it may hold such a token too.

**Cost.** The first `--reissue` of a cluster that 0.5.0 or earlier made needs storage to be up, as the `token sync` before it does. Later ones do not. It is not on the path of a read or a commit.

**Test.** `OldDirectoryTest.nothingIsReissuedUnlessTheClusterWasAskedForUnsignedTokens`. Without the fix the command exited with 0.
