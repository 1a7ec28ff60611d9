# C91. A command failed while every founder was retired and silent

**Found by** a model that read the operator's tools.

**How it showed.** In a simulation, a new client could not read a ref, though the present members were all up.

**Cause.** Its whole patience went on the founders. It had learnt of the new group by then, and gave up without asking it.

**Fix.** A call's patience starts again if the group has changed meanwhile.

**Cost.** Such a command takes about eight seconds.

**Tests.** `GroupChangeTest.aNewClientReadsARefThoughEveryFounderIsRetiredAndSilent`.
