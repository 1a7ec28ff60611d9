# A warehouse lacked a value whose withholding a restore had lost

## Found by

A model that read the fix of [W268](W268-extract-lost-across-a-fork.md). The fixer reproduced it.

## How it showed

An extract of the past left out a value that was withheld later. A restore lost the withholding, and the extract's folder was lost too. After `--since T@DB` the database showed the value, and the warehouse had null.

## Cause

Only the lost manifest said that the warehouse rested on a transaction after T.

## Fix

Nothing that is left names the fact. So in a new folder, an extract since an ancestor's number writes every row again, and a deletion for each that is gone. The warehouse applies it as any other.

## Cost

That one extract is as large as a whole one, and reads all the history. It is on the path of no read or commit.

## Tests

`IncrementalTest.aValueComesBackIfItsWithholdingIsLostWithTheExtractThatAppliedIt`, which failed before the fix.
