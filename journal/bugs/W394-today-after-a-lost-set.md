# W394: SQL read today after an error had lost its `SET`

## Found by

A model that tested the fixes of SQL.

## How it showed

`SET varve.as_of = 2; SELECT nope` undid the `SET`, and `SELECT nope; SET varve.as_of = 2` skipped it. The next query gave today's figures. So it did after `set_config($1, …)`, curly quotes, and a stray quote before the `SET`.

## Cause

[W340](W340-today-after-a-refused-date.md)'s fix read only the statement that failed, or a message with no query.

## Fix

`Choices` keeps what a batch has asked of the basis: what ran, the text that failed, and every statement or message that is skipped after it. If the batch ends in an error, those settings are refused.
A `RESET` that is lost refuses its setting too, unless that is already what it would be. So `SET …; SELECT nope; RESET …` leaves a pool's connection sound. A `set_config` whose name is no plain text counts as one of `varve.as_of`.

A `SET` of an earlier batch that the client then rolls back is undone, as in PostgreSQL. To refuse that too would spoil the pools that end every use with `ROLLBACK`.

## Cost

After a typing mistake in the same message as a `SET`, the `SET` must be sent again. Only the first 16 KiB of a skipped message are read.

## Tests

`BasisTest`, and `today_after_a_date_lost_with_a_query.py`.
