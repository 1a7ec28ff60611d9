# C340: after two forks, the refusal of a lost checkpoint named only the first

A lead from a model that tried earlier fixes. The fixer reproduced it in the simulator.

**How it showed.** A database was recovered at transactions 11 and 12. An export since a lost checkpoint of 13 was rightly refused, but as "restored or recovered at transaction 11". An auditor would doubt transaction 12, which was kept.

**Cause.** The message took the first fork. The request has a size and a hash, so the peer cannot tell which ancestor signed it.

**Fix.** It names every fork before the checkpoint's end. The same requests are refused as before.

**Cost.** None. Only an export since a checkpoint comes this way.

**Test.** `RecoveryTest.theRefusalOfALostCheckpointNamesEachForkThatMayHaveLostIt`, in `audit`, failed without the fix.
