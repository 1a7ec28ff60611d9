# S83: an older copy of the directory issued peers that accepted unsigned tokens

**Found by** a model that tried to break the fix of [S43](S43-committed-forged-access-list.md).

**Cause.** Only the copy that ran `credentials --reissue` has the authority's new certificate, which told nodes to check.

**Fix.** `--reissue` also adds a revocation that stands for all unsigned lines (`Seal.NO_UNSIGNED`). A node checks if its certificate or that revocation says so. Like any other, it reaches every copy, node and backup, and [one disk cannot undo it](../memo.md).

The first plan was to keep the new certificate in a ref, for each merge to take. But a copy can issue credentials without any merge, and may have done so already.

**Cost.** Nodes begin to check at `--reissue`, and no longer only at their restart.

**Test.** `OldDirectoryTest.itIssuesNoPeerThatAcceptsUnsignedTokens`. It looked at the certificate, and now asks a peer. The finder's script holds too.
