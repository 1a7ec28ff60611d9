# W293: after a restore, an extract since a date left a value out for good

Found by a model that tested the clients. It is a case that the fix of [W287](W287-extract-lacks-a-value-whose-withholding-was-lost.md) missed.

**How it showed.** An extract of the past left out a value that was withheld later, and a restore lost the withholding. After `--since DATE` into a new folder, the database showed the value and the warehouse had null.

**Cause.** Only `--since T@DB` made the extract write every row again.

**Fix.** A date names no database. So if it comes to a transaction at or before a fork, the first extract in a new folder writes every row again too.

**Cost.** That one extract is as large as a whole one. It is not on the path of a read or a commit.

**Test.** `IncrementalTest.aValueComesBackIfItsWithholdingIsLostWithTheExtractThatAppliedIt` now runs with a date too, which failed without the fix.
