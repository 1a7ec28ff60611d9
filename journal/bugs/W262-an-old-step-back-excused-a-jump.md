# W262: a clock that had once been set back followed any smaller jump ahead

A lead of a model that read the fix of [W173](W173-a-lasting-jump-dated-writes-ahead.md), reproduced on the class alone.

**How it showed.** A machine booted a year fast, and was set right. Its later jump of 30 days was followed after a minute. On most members, that dates writes ahead for good.

**Cause.** Undoing a step back needs no operator, and every jump up to that size counted as such until a reboot.

**Fix.** A large jump counts as an undoing only if it ends within five minutes of where the clock would have been.

**Limit.** A return to the very same wrong time cannot be told from the end of a step back.

**Test.** `SteadyClockTest.aStepBackOfLongAgoExcusesNoLargeStepOfAnotherSize`, which failed before.
