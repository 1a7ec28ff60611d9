# C164. Two standbys far apart split the vote again and again

**Found by** the first simulated takeovers with three transactors, and 30 ms between the two zones that were left. Three of seven took 4 to 7 s, and a later one over 10 s.

**Cause.** Each standby won the members near it, and a quorum needed all three survivors. Both gave up and tried again after the same pause, so they kept in step.

**Fix.** A candidate that got no more than half of the answers waits a random 90 to 350 ms. The other tries again as before. In 60 takeovers, the slowest then took 1.96 s.

**Cost.** That wait, after a lost election only.

**Test.** `ZoneLossTest.commitsDoNotWaitForTheFarZoneAndATakeoverThatNeedsItTakesUnderTwoSeconds`.
