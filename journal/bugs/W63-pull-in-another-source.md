# W63: a pull in a query gave the holder of a name in another source

## Found by

A model that tested the fixes of queries.

## How it showed

With a claim number that had moved to another claim, `(pull $then ?c ...)` and `(pull $ ?c ...)` of one lookup ref gave the same claim, or null.
27db993 gave each source's holder.

## Cause

Since the fix of W4, a pulled column took the one id that typing had found, in whichever source came first.

## Fix

`Results` finds the name in the pull's own source, as a data pattern does. Rows are still told apart and sorted by the id, so two names of one
claim give one row.

## Cost

One more lookup for each row that pulls a given name. Not measured. Rows that pull lookup refs are sorted by id, where 27db993 sorted them by
the refs: the changelog says so.

## Tests

`TypingTest.aPullFindsANameInItsOwnSource`.
