# C443: a list waited for another list that needed more

## Found by

A model that tested the read path. No release had it: the fix of C379 brought it.

## How it showed

With storage paused, a list that the relay had in memory timed out behind a list that needed storage.

## Cause

A batch joined any batch with the same first key. Likewise a read with no date joined one that also had to look up a date.

## Fix

Reads share a fetch only if they lack the same keys, both or neither have a date, and both or neither want a value's holder.

## Cost

Different lists that have one large claim in common each fetch it. Reads of one claim at different dates still share, or a crowd would not, so one can wait for another's date for three fifths of its limit.

## Tests

`CrowdTest.aReadDoesNotWaitForWhatOnlyAnotherNeeds`, which fails without the fix, and `read_waits_behind_a_stuck_fetch.py`.
