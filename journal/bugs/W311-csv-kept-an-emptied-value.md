# W311. A CSV import kept a value that a later row of its transaction had emptied

**Found by** a model that tried CSV from its manual. It was never released.

**How it showed.** With `"empty": "retract"`, one transaction had two rows for one key. The first gave a status and the second left it empty, as an audit table
does when a transaction updates a row twice. The import saved the first row's status, and neither it nor the dry run said anything.

**Cause.** A transaction's rows apply all at once, so the empty cell retracted only what had been saved before. Two different values are a contradiction, but a value and an empty cell were not.

**Fix.** A row that empties an attribute to which an earlier row of the transaction gave a value, under the same key, is a fault that names both lines. The other order already gave the last state.
Rows that name one entity by two different keys are not compared.

**Test.** `CsvTest.aRowMayNotEmptyWhatAnEarlierRowOfItsTransactionGave`, which failed before.
