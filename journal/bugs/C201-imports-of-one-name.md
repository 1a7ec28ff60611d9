# Imports that shared a name starved each other

## Found by

A model that tested the writer.

## How it showed

64 threads with the manual's example flushed 100 messages in 15 s, against 18,700 with a name each.

## Cause

The writer kept one session for each name, and each new one ended the last. It also kept only 64, busy or not.

## Fix

Each importer adds a random part to its sessions' name. The writer forgets only idle sessions, past 4,096. A new run's check of its keys waits for any call that is still saving them.

## Cost

None.

## Tests

`SlowWorkTest.importsThatShareANameDoNotEndOneAnothersSessions` and `aNewRunOfAnImportJoinsTheWorkOfOneThatDied`.
