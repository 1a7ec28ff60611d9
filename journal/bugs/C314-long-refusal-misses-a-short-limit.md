# C314: a long refusal missed a short time limit

## Found by

A model that tried to break the day's fixes.

## How it showed

Of ten failed swaps of a text of 5 KB, sent in turn with a limit of 700 ms, seven or eight were `unknown-outcome`.

## Cause

Since [W257](W257-refusal-repeated-in-other-words.md)'s fix a long refusal waited until its reply was stored, whatever its caller's limit. The store rested for a second after each segment.

## Fix

Up to 20 s of idle time count towards later rests, so twenty in a row need none. The wait also ends in time for the caller's limit.

Not waiting at all would be simpler, but any failover just after a long refusal would then lose its values.

## Cost

A refusal that is given before its reply is stored loses its values if the writer is lost first. It keeps its code and reason. See what remains of W257.

## Tests

`FinalRefusalTest.longRefusalsInTurnEachMeetAShortLimit` and `aFewOfThemAreStoredWholeWithinThatLimit` failed before the fix.
The finder's script passed in one run on real processes.
