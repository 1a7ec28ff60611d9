# W218: a peer that was behind called itself current

Found by a model that checked a record of clients' requests.

**How it showed.** A cut-off peer lacked an acknowledged write. Its health turned `ok` once a lost member returned on an empty disk.

**Cause.** A member told peers that it was current if it heard any quorum. A lagging voter and an empty member made one. Only the access list asked for a quorum of voters.

**Fix.** Every glance asks for that, and the distinction is gone.

**Test.** `GlanceTest.aLaggingVoterAndAnEmptyMemberDoNotPassForAQuorum`.

**Cost.** Peers fail their health while two of three members wait for the third.
