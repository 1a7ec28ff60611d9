# W102: two copies of a file that were imported at once from two copies of D were both saved

## Found by

The model that fixed W61, by reading.

## How it showed

Both commands exited with 0, and every transaction was saved twice.

## Cause

Imports without `--key` took turns by a lock in the directory, which another machine does not see.

## Fix

They also take an `ImportTurn`, a ref that its holder rewrites every second. Another takes it over once 30 readings, a second apart, have found it unchanged. The lock stays, so that a run
after a killed one in the same directory need not wait. A holder that has not renewed for 15 s asks again before it begins to save, and after each acknowledgment, and stops if it has lost the turn.

The writer does not know of the turn. So a command that stands still for 30 s can, on waking, still save the calls that it had begun, 8 MiB at most, and then fails. That is left, as W125.

## Cost

A new ref, written once a second during such an import. After one is killed, one from another copy of D waits 30 s. Commands of earlier releases take no turn.

## Tests

`ImportTurnTest`, and the end of `FileImportTest.aFileThatMayHaveBeenImportedNeedsAKey`.
