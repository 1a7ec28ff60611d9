# C435: notes on a claim with a long history stalled all writes

## Found by

A model that tested the new [admission](../admission.md). In 0.7.0 the notes stall too.

## How it showed

Two fields of one claim changed 150,000 times, and then 100 writes in flight added notes to it. None was saved for 12 s or more. Other writes took 1 to 3 s, and one run had two takeovers.

## Cause

Each write decoded the claim's whole history for itself, in `CurrentValueCache.load`, on threads that cannot be preempted. That comes before `FamilyLines`, which therefore did not bound it.

## Fix

All who want a family share one load, on a thread that can be preempted. On four cores the first notes then waited 1.3 s, and 720 to 1,000 of 1,000 a second were saved. Other writes' typical wait was 6 to 39 ms, against 14 in the control.

## Cost

Such a load takes a change of threads. The usual load of a cold family goes another way.

## Tests

`SerialStageTest.writesThatComeTogetherLoadALongHistoryOnce` and `notes_after_long_history.py`.
