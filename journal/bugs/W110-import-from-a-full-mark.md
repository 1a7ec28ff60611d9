# W110: after an import whose mark covered everything, `db()` could lack it

## Found by

A model that tested the clients.

## How it showed

On a peer that lagged, `importAll` went on from a mark, found all saved and returned `t = 0`. `db()` then gave a basis from before the import.

## Cause

The progress counted only transactions that this run had sent, and the peer noted its own writes only when it heard of progress.

## Fix

The progress starts at the last transaction that the mark stands for, and the peer also notes the result.

## Cost

None.

## Tests

`ImportTest.reportsItsLastTransactionWhenItsMarkCoversAll`; the check `import_from_a_full_mark`.
