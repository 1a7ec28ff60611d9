# C95: a sound import hung in a predicate

## Found by

A model that tested the fix of C62, which caused it.

## How it showed

An import took a link away and then added its reverse, with `db/ensure`. It failed after three minutes.

## Cause

A slice is rehearsed before any of it is applied. So the predicate saw the second transaction without the first, found a ring, and overran.

## Fix

Predicates are tried ahead only for a transaction that could come next. An import's run in the serial stage alone, as before C62.

## Cost

A predicate that never returns, in an import, stopped other writes for 30 s at each call again. C62 says how that was mended.

## Tests

`ImportTest.aPredicateSeesNoTransactionWithoutThoseBeforeIt`. The check `predicate_on_stale_rehearsal`.
