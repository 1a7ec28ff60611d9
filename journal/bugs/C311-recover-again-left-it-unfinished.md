# C311: a second `recover` exited with 0 and left the first unfinished

Found by a model that tested the operator's tools.

**How it showed.** The first run was killed. A member was paused as the second began, and woke during it. The command said that nothing was given up, and no node served.

**Cause.** It asked whether a recovery was unfinished only if its first look had found a quorum.

**Fix.** It asks before it says so.

**Test.** `RecoverTest.anUnfinishedOneIsResumedIfTheQuorumReturnsDuringTheCommand` fails without the last question. It tests the decision alone, since the real case has a window of 2 s. The first case held on the real programs after the fix, in one run.
