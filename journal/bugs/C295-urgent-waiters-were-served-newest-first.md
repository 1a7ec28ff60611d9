# C295: a member that was catching up could be passed again and again

A lead of a model that read the code, reproduced on the class alone.

**Cause.** Large replies to other roles go ahead of those to peers, and `WeightedSemaphore` served those newest first.

**Fix.** They have a queue of their own, in order of arrival.

**Test.** `WeightedSemaphoreTest.thoseThatGoAheadKeepTheirOwnOrder`, which failed before.
