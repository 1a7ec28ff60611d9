# S84: a restore signed a readmission that no admin had signed

**Found by** a model that read the fix of [S43](S43-committed-forged-access-list.md). A run of the real programs then showed it, with 0.5.0's `token sync` as the forger.

**Cause.** A backup took every readmission in the cluster's list, and a restore signs all that its backup has.

**Fix.** A backup checks the seal wherever nodes do, and leaves out what they refuse. The restore could not check: it may have another authority.

**Cost.** A shipment reads one more ref, if anybody has been readmitted. A salvage that has lost the seal leaves those people revoked.

**Test.** `ForgedAccessTest.itsTokenIsRefused`.
