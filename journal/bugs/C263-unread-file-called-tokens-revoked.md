# C263: a peer that could open no file called every token revoked

**Found by** a model that took a peer's file descriptors away for two seconds. Callers got 401, which is final.

**Cause.** A node that could not read its file of revoked tokens went on with an empty list.

**Fix.** It answers `unavailable`, so clients turn to another peer.

**Cost.** None.

**Test.** `OldDirectoryTest.aFileThatIsHalfPutBackCallsNoTokenRevoked`.
