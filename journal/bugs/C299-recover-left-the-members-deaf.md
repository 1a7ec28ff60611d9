# C299: `recover` without a member that was no founder left the cluster dead

Found by a model that tested the operator's tools. No release had it.

**How it showed.** After a power cut, the command succeeded, and the two members that stayed refused every caller.

**Cause, fix and test.** Those of [C298](C298-members-that-started-together-stayed-deaf.md). A group of two asks about even one outsider.
