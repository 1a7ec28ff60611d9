# A withheld value stayed in the warehouse if its attribute moved

## Found by

A model that tested the clients and connectors.

## How it showed

A card number was withheld, and its attribute moved to another table before the next extract. The old table kept it for good.

## Cause

The rows of a moved attribute were found in the filtered history, which lacks the withheld fact. The withholding restated only the new table.

## Fix

A change and a withholding now go through one method, which notes both tables.

An extract of the past applies later withholdings and releases, which a restore could lose unnoticed. Its manifest now has `withheldT`, and a restore must have kept that transaction.

## Cost

One more field in the manifest. Older manifests open as they are.

## Tests

`IncrementalTest.itAlsoDoesWithWithholdingsAndLostExtracts` and `aRestoreMustKeepTheWithholdingsThatAnExtractOfThePastApplied`.
