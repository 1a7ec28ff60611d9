# W360: an erasure was answered `invalid`, and taken

## Found by

A model that tested erasure and rights, in 0.7.0.

## How it showed

During a dated import, `erase` failed for want of a date. The person read as erased, and every sweep failed.

## Cause

The key store committed first, and Varve's refusal was passed on with its code.

## Fix

The step is tried on Varve's newest value first, and refused before anything changes. A failure after the key store's commit is never a refusal.

## Cost

A speculation for each step.

## Tests

`SealFaultsTest.aStepThatADatedImportWouldRefuseIsNotTaken` and `aStepThatOnlyTheKeyStoreTookIsNoRefusal`. On real processes, `invalid_erasure_is_taken`.
