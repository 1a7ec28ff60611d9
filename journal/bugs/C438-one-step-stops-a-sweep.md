# C438: one step that Varve refused stopped a whole sweep

## Found by

A model that read the fixes of erasure.

## How it showed

A step was deleted, and a later constraint forbade writing it again. No sweep then took anybody's key out of the files.

## Cause

The first failure ended the sweep.

## Fix

A refusal by Varve ends only that subject's turn. The sweep does the rest, and then fails and names the subject. An outage still ends it at once.

## Cost

None.

## Tests

`SealFaultsTest.aStepThatVarveRefusesStopsNoOtherErasure`.
