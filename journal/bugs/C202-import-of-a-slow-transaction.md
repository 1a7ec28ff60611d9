# An import never saved a transaction that took 20 s to prepare

## Found by

A model that tested the writer.

## How it showed

With a function of 21 s, `varve import` had saved only the transaction before it after 100 s.

## Cause

After 20 s the importer began a new session, which threw the work away.

## Fix

It asks after the same call with `tx.awaitLoad`, for as long as the writer says that it is working on it. `Applier.tries`, which shared only predicates between sessions, is gone.

## Not chosen

A longer limit would only move the bug.

## Cost

A new call. A call of many slow transactions reports no progress until it ends.

## Tests

`SlowWorkTest.anImportWaitsForACallThatOutlastsItsLimitAndItsPatience`.
