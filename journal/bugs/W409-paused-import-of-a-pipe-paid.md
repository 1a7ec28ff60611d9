# W409: an import that was paused while it waited for its pipe paid after a conflict

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

A payment was written to the pipe of a stopped import. Another caller heard `cas` for its key, and the import saved it when it went on.

## Cause

Bytes were dated by when a blocked read returned, which is the latest that they can have come.

## Fix

While it waits, a thread looks at the clock every 10 ms. Bytes that are read just after a gap of over 100 ms are dated by its start.
To poll the pipe would be exact, but Java cannot see a pipe's end without a blocking read. A pause of under 100 ms is not seen.

## Cost

A transaction that comes during a pause or within 0.2 s of its end can stop the import, if its key was refused in that time. Running it again goes on. An idle import wakes 100 times a second.

## Tests

`WaitTest`, and `paused_import_of_a_pipe_pays.py`.
