# C311: a second `recover` exited with 0 and left the first unfinished

Found by a model that tested the operator's tools.

**How it showed.** The first run was killed. A member was paused as the second began, and woke during it. The command said that nothing was given up, and no node served.

**Cause.** It asked whether a recovery was unfinished only if its first look had found a quorum.

**Fix.** It asks before it says so.

**Test.** The finder's script, which depends on a window of 2 s, and so is not in the build. The first case then held on the real programs, in one run.
