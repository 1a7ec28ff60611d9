# S83: an older copy of the directory issues peers that accept unsigned tokens (open)

**Found by** a model that tried to break the fix of [S43](S43-committed-forged-access-list.md).

**Cause.** Only the copy that ran `credentials --reissue` has the authority's new certificate.

**Fix.** None was tried, for lack of time. The cluster could keep that certificate in a ref, for each merge to take.

**Test.** `OldDirectoryTest.itIssuesNoPeerThatAcceptsUnsignedTokens` is expected to fail.
