# A lost transaction's entity id that ended in `.0` read the new history

## Found by

A model that tested the operator's tools.

## How it showed

A pull by that id gave the facts of the transaction that now has it.

## Cause

`Numbering` looked only at a `Long`, and reads take a whole number of any class.

## Fix

It looks at every number, in arrays too.

## Cost

None.

## Tests

`RestoredNumbersTest.soDoesATransactionsEntity`; the check `lost_id_as_decimal`.
