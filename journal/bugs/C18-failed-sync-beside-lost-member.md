# C18: one failed sync beside a lost member stopped writes until an operator acted

## Found by

A model that tested the writer.

## How it showed

With one of three members down, one failed sync on another left it waiting for the first.

## Cause

Opening the journal again counted as a start, after which a member cannot trust its disk.

## Fix

The process remembers how far its last synced write went. If the journal that it opens again has no damage and reaches that far, it keeps its incarnation
and votes at once. That holds only once what it caught up with had been synced too.

## Cost

None.

## Tests

`UnattendedTest`.
