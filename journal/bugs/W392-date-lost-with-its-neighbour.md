# W392: today's figures followed a `SET` of the date that failed with its neighbour

## Found by

A model that tested the fixes of SQL.

## How it showed

After `SET TimeZone = 'Eastern'; SET varve.as_of = 2`, psql printed today's figure. So it did after a `SET` with a no-break space.

## Cause

Only the failing statement was searched for a choice of basis, and a no-break space is part of a word.

## Fix

If a message has only commands, all of it is searched. The search reads invisible characters as blanks. W394 is what is left.

## Cost

After such an error the setting must be set again, even if a `COMMIT` in the message had kept it.

## Tests

`BasisTest`.
