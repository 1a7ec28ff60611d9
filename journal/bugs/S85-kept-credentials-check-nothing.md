# S85: a peer that kept its credentials of 0.5.0 through a restore accepted unsigned tokens

**Found by** a model that read the fix of [S43](S43-committed-forged-access-list.md). A run of the real programs then showed it.

**Cause.** `--credentials-from` gave the new nodes a certificate of the authority that asks for signatures. Unlisted peers keep their files, with the old one.

**Fix.** That of [S83](S83-older-copy-issues-unchecking-peer.md): the new cluster's list says that unsigned lines are revoked.

**Test.** `OldDirectoryTest.itIssuesNoPeerThatAcceptsUnsignedTokens`.
