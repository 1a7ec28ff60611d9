# W147: a read of the shared past took a name from the other history

**Found by** a model that read the code while it built [the rule for forks](../forks.md).

**How it showed.** After its backup, a parent renamed `claim/paid` to `claim/amount`. The restored database gave that name to `claim/reserve`.
A query of `claim/amount` as of the fork, with the parent's identity, was then answered with the reserve.

**Cause.** A read of the past takes today's names, and those are this history's whichever database the request names.

**Fix.** A name that was given after the fork is `lost-history`, unless the request or its connection names this database.

**Cost.** Such a read is refused even if both histories gave the name to the same thing, which nobody can know. The caller uses the older name, or names this database.

**Tests.** `ForkedNamesTest`.
