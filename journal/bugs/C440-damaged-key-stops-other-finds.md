# C440: a key that is damaged before its value is compared stops searches for other texts

**It is open.**

## Found by

A model that tested the fixes of erasure, restores and access. It saw that a test had become weaker.

## How it showed

Until that value is replaced or its subject erased, `find` fails for every text of its length. Before [the fix of W375](W375-value-saved-after-a-restore.md), other texts were found until the next sweep.

## Cause

The store has a hash of each text, and none of the sealed bytes. So a value that does not open looks the same as one whose hash a restore has lost, which could be any text.

## Fix

None yet. `seal` could also store a hash of the sealed bytes, which would double the table of hashes. To answer without that could give a short list, which is worse than a refusal.

## Cost

None.

## Tests

`SealFaultsTest.aKeyThatIsDamagedBeforeASweepStopsNoFindOfAnotherText` and `damaged_key_stops_other_finds.py`, which are expected to fail.
