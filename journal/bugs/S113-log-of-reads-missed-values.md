# S113: a search of the log of reads missed values

## Found by

Models that tested SQL and privacy.

## How it showed

`mentions` did not find `'O''Brien'`, the parts of a tuple that SQL showed, or the users and reasons of a history.

## Cause

Only Datalog's escapes were undone, a tuple is text in SQL, and `Api` noted facts without their provenance.

## Fix

The lexer's texts go into `spelled` where they differ from what was written. `Found` takes provenance. A text that reads as a tuple is read back and its parts are hashed, or `foundMore` is set if it is very long. Hashing in the scan lost: it would name rows that were filtered out.

## Cost

Rows that were logged before stay as they are. A tuple that is joined to other text is only text.

## Tests

`RightsTest`, `log_of_reads_misses_quoted_value.py`, `sql_tuple_missing_from_log_of_reads.py` and `read_log_misses_reads.py`.
