# C256: `token revoke` denied that a working token existed

**Found by** a model that read the code. A test on real processes then showed it. With storage down, an old copy of the directory said "there is no token named later".

**Cause.** The command ignored the failure of its first merge, and took the directory's list for the cluster's.

**Fix.** It is then `unavailable`, and says to run it again. A name that the directory knows is still revoked there.

**Cost.** None.

**Test.** `OldDirectoryTest.aLaterTokenIsNotCalledUnknownUnlessTheClusterWasAsked`.
