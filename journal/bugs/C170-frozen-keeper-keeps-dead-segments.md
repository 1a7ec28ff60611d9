# C170: a keeper that had been frozen kept deleted segments, and said that all was in place

`NemesisTest` failed: a node was said to be spare while 54 files were on one other only. They were dead. That keeper was frozen while a new
indexer deleted them: it had recorded 38 deleted jobs, and the other two 87. No live segment lacked a copy.

**Cause.** A keeper checks all its segments when a neighbour falls silent or answers again. One that was itself frozen saw neither.

**Fix.** A gap in its own heartbeats starts that check too. The fault test is unchanged. `PutTest` has the case, which failed first.
