# W304: a write with no date was booked on the last imported date

## Found by

A model that tried the manual's excuses (the check undated_write_in_an_import).

## How it showed

A payment with no date, sent between transactions of March 2019 and June 2024, counted in the total for March 2019. Nothing could correct that.

## Cause

While a database was importing, a transaction with no instant took the last one plus a microsecond. That suits a schema, but for data it is a guess.

## Fix

Once any transaction has had a date, one with none is `invalid` unless it only changes the schema. `Stamp` decides, which every transaction passes, drafts and speculation included.

Nothing new is stored. Until the first date, transaction t has the instant 0001-01-01 plus t - 1 microseconds, so the position alone tells whether a date has come.
A successor, a restored database and an import that 0.6.0 began all have that. A transaction that gives exactly that instant counts as having no date, so a log can be imported again with its own instants.

"Only the schema" is judged on what is asked as well as on what changes. On the changes alone, an idle payment would leave a backdated record, and the refusal of a `db/release` would confirm a guess at a withheld value.
On what is asked alone, retracting an enumerated value would take its refs from claims.

Speculation used to date such a transaction by the clock. It now gives the writer's answer.

## Cost

One comparison for each transaction. An undated write that has another fault as well hears of that one first.

## Tests

`UndatedTest`, `PipelineTest.aSuccessorRefusesAnUndatedWriteUntilTheImportEnds` and `BackupTest.aRestoredImportLosesTheDatesThatItDoesNotReach`.
