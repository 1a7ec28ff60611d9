# C80: an import of slow transactions stopped all other writes

## Found by

A model that read the fix of W37.

## How it showed

While an import of 60 transactions ran, each of which took 100 ms in the serial stage, no other write was answered. A `db/retractEntity` beside many tuples is such a transaction when its entity was made just before, since its rehearsal then finds nothing to look for. So are a large retraction, and a write of a unique attribute that has no index yet.

## Cause

The serial stage took up to 32 slices of 64 transactions in one go, in order of arrival, and handed nothing to the log until it had finished.

## Fix

It works in turns of 50 ms. Slices wait in a queue of their own, and can be left between any two transactions. When an import's turn runs over, waiting writes get as much time before its next.

One such transaction still holds the stage for as long as it takes, which for a retraction is one pass over the tuples.

## Cost

Beside other writes a slow import gets half of the serial stage. Speed was not measured.

## Tests

`ImportTest.oneWhoseTransactionsAreSlowInTheSerialStageLetsOtherWritesGoOn`.
