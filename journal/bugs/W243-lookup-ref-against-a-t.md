# W243: a lookup ref that was compared with a t found nothing

Found by `EveryRouteTest`, when a model gave it the functions that it lacked.

## How it showed

`[(tx->t ?tx) ?t] [(= ?t ?x)]` was empty for a lookup ref. Beside any other computed number that is `invalid`.

## Cause

`Typing` excused every input beside a result that has to do with transactions, though that of `tx->t` is a plain number.

## Fix

Only a result that may be an entity excuses one.

## Test

`EveryRouteTest`, which failed before.

## Cost

None.
