# W339: `varve.at_least` was answered from an older basis

## Found by

A model that tested the clients.

## How it showed

A pool passed one borrower's `SET varve.as_of` to the next, who presented the t of its own write and got the past.

## Cause

The peer waited for `minT`, and then cut at `asOf`.

## Fix

`Reads.peek` refuses a basis below `varve.at_least`. HTTP is unchanged, since Python sends `minT` with reads of the past. The manual teaches `SET LOCAL` first.

## Cost

A session with both settings, and `as_of` the earlier, now gets 22023. A borrower that sets nothing still inherits a plain `SET`, as in PostgreSQL.

## Tests

`BasisTest`, and `pool_answers_older_than_at_least.py`.
