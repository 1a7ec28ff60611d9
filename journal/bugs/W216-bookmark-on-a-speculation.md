# W216: a bookmark named a transaction that was not saved

## Found by

A model that tested the clients.

## How it showed

A preview was made using `with`, and another transaction was then saved under its number. As of that one's bookmark, the preview gave its own 999 for the saved 200.

## Cause

Only the bookmark's number was used.

## Fix

`asOf`, `since` and `db/unchangedSince` on a speculation refuse a bookmark from past its last saved transaction.

## Cost

None.

## Tests

`LineageTest.aBookmarkNeverNamesATransactionThatWasNotSaved`.
