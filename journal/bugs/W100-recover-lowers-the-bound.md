# W100. `recover --parent-last-t` lowered the bound that a restore had stored

**Found by** a model that tested the fix of W10, which caused it.

**How it showed.** A database was restored with a bound of 8, and later recovered with one of 3. A bare 5, which the restore had lost, then read the new history.

**Cause.** One `ParentEnd` serves every fork, and `recover` overwrote it.

**Fix.** It keeps the higher of the two. An earlier bound that is unknown stays unknown.

**Cost.** The option has no effect after a restore or a recovery that was given none.

**Tests.** `RecoveryTest.aLaterForkDoesNotLowerTheBoundOfAnEarlierOne` in audit; the check `recover_lowers_the_bound`.
