# `varve query --all --csv` printed one page

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

With `--all --limit 100`, both `--csv` and `--stream` printed 100 of 250 rows, and exited with 0.

## Cause

Those branches never looked at `--all`, and a stream has no cursor.

## Fix

With `--all`, a streamed request has no limit. Without it, a limit is announced on standard error.

`varve log` had a like fault. Its advice for the next page dropped `--to`, and could name a restored database that its user had not.

## Cost

None.

## Tests

`CommandsTest.aStreamedQueryPrintsEveryRowOrSaysThatItMayNot`.
