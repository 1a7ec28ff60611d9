# W396: an import of a file beside a pipe paid after a conflict

## Found by

A model that tested the second fixes of the clients.

## How it showed

`import --any-order FILE -` saved a payment at the end of the file, after another caller had heard `cas` for its key.

## Cause

If any input was a pipe, each transaction was dated by when it was read. That also held for a file that was the standard input, and for whatever waited in a pipe.

## Fix

A transaction is dated by when its own input last made the import wait for bytes, or else by the command's start. So it is dated anew only if it had not arrived before.

## Cost

While a pipe has a backlog, a transaction that is written to it after its key's refusal can stop the import. Running it again goes on. Each read of a pipe takes one more system call.

## Tests

`file_beside_pipe_pays.py`.
