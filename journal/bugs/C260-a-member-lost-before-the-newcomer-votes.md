# C260: losing a member at the end of `member replace` stopped writes

Found by a model that tested storage. It is a further case of C205.

**How it showed.** The two members that stayed ended the change before the newcomer had voted, and one was then killed. The newcomer waited for it.

**Cause.** A newcomer counted as having no vote to forget only while the change lasted.

**Fix.** It counts so until it first votes, or restarts.

**Test.** `GroupChangeTest.writesOutlastAMemberThatIsLostAfterAChangeAndBeforeItsNewcomerVotes`.
