# A chain's second was refused on a database that lacked its first

## Found by

A model that tried to break the fixes of W178 and C200.

## How it showed

The first link was handed back and sent again. The second called a slow function, which refused without the first's data. The first was saved, and the second got a final conflict.

## Cause

A slow refusal stands once its attempt has missed a turn. That turn could come while the first was still on its way.

## Fix

An attempt misses a turn only once every transaction that it names is settled. Until then it is handed back.

## Cost

None.

## Tests

`SlowWorkTest.norForARefusalFromBeforeAFirstThatWasHeldUp`.
