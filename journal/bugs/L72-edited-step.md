# L72: any writer could void a signed step

## Found by

A model that tested erasure and rights, in 0.7.0.

## How it showed

A writer corrected a hold's reference and deleted an erasure. After a restore of the key store, the held person's key was destroyed and the erased one opened.

## Cause

Steps were read from present facts, and one that no longer fitted its signature was dropped.

## Fix

`StepFacts` replays each entity's history, and takes every version whose signature holds. A sweep still mends the present facts.

## Cost

A read of each step's entity when a key is fetched.

## Tests

`SealModelTest`, which edits and deletes steps and graces. On real processes, `edited_step_lifts_a_hold`.
