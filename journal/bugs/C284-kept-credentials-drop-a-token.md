# C284: `--credentials-from` dropped a sound token

**Found by** a model that tried to break the fix of [S43](S43-committed-forged-access-list.md), which caused it.

**Cause.** A restore left out each line that the old directory had seen unsigned. During an upgrade that includes those which another copy has yet to sign.

**Fix.** They are left out only if that cluster's nodes refused them too.

**Cost.** A forged token that worked in such an older cluster is kept, as it was before.

**Test.** `OldDirectoryTest.anUnsignedTokenIsKeptWhereNodesAcceptedIt`.
