# W25: one fast clock dated all later writes in the future

## Found by

The journal admitted it, and two models that tested the log and admitted faults reproduced it.

## How it showed

With one of three members down for a minute, a member and a standby shared a clock that was a year fast for some seconds. Every later transaction was dated a year ahead, and reads by date left them out.

## Cause

A member forgot a clock after a minute, and took the later of the two that were left. One that had just started went by its own alone.

## Fix

A member judges by the latest time that a majority of the whole group is known to have reached. It carries a silent member's clock forward on its own
timer, so that one slow clock does not stop writes, but no further ahead than a majority agreed with when it was last heard. While it knows too few clocks,
an append waits. The least step is allowed as before. A lease ends for a slow clock only on the same evidence.

## Cost

In a group of two, one clock that is over 2 s slow stops writes until it is set. No format or protocol changes.

## Tests

`ClockTest`. The check `one_fast_clock`.
