# Commands exited with 0 when their output was not written

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

On a full disk a checkpoint, an export or a new token was lost, with exit 0.

## Cause

`PrintStream` hides errors, and only streams asked for them.

## Fix

`Console.print` fails at once, and `Main` asks again before it returns 0. `token add` revokes a token whose secret it could not print, and `transact`
says that the transaction is saved.

## Cost

A command whose reader stops early, as `head` does, may exit with 1.

## Tests

`DirectoryTest.aCommandFailsIfItsResultCannotBeWritten`; the check `output_not_written`.
