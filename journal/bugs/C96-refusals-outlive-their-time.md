# C96: a flood of refusals that was over made a later writer `overloaded`

## Found by

A model that tested the fix of W18, which caused it.

## How it showed

The room for refusals was filled, nothing was refused for over 10 minutes, and the writer changed. A plain conflict was then `overloaded`.

## Cause

A writer's moments went on from the last refusal that was stored, so it took every page for young.

## Fix

While any page is young, the writer stores its moment every 2 s. That trusts no clock, so only time in which some writer runs counts.

## Cost

Two small writes of refs every 2 s, for 10 minutes after a page was written.

## Tests

`FinalRefusalTest.aFloodThatIsOverTakesNoRoomFromASuccessor`. The check `refusals_outlive_their_time`.
