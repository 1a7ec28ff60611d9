# C430: an `IN` took the index from a selective `=`

## Found by

A model that tested the fixes of SQL.

## How it showed

`name = 'P77' AND owner IN (a, b, c)` took 10 s on 100,000 rows, where 0.7.0 took 0.01 s.

## Cause

C388's fix hid an `=` whose column cost more than the `IN`'s. Those costs are fixed guesses, and know nothing of how many rows a list finds.

## Fix

Only a test with no index is hidden.

## Cost

As in 0.7.0, an indexed `=` wins over an `IN` that would find fewer rows.

## Tests

`LookUpsTest`.
