# C318: `recover` told the operator to set clocks that were right

A lead of a model that tested the operator's tools.

**How it showed.** On the real programs, in one run, every clock stepped an hour ahead while two members waited for a third. `recover` gave the third up, and then failed with "set the clocks, and run this again".
`status` said that a recovery was unfinished. After `varve accept-clock`, a second run finished it and writes resumed.

**Cause.** Storage doubts a large step, and the fork needs a date that storage accepts. The refusal is right, since only the operator knows whether the step is true. Its advice left out the way on.

**Fix.** The refusal names `varve accept-clock`.

**Limit.** It still comes after the member is given up, and nothing is served until the second run.

**Test.** `BackupTest.aRestoredImportGoesLiveAfterTheDatesThatItLost` checks the words, which `restore` shares. That assertion was written with the fix.
