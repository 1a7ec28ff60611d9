# W26: on one machine, a short jump of the clock spoiled all later dates

## Found by

The journal admitted it, and a model that tested admitted faults reproduced it.

## How it showed

Under `varve up`, the clock was a year fast for 5 s, with no write. Every later transaction was dated a year ahead, and reads by date left them out.

## Cause

The writer commits its clock as a watermark, and every member that judges it had the same clock.

## Fix

A process holds the wall clock against its monotonic timer. After a step forward of over a second it goes on by the timer, and follows the step once it has lasted a minute.
A step that the kernel's uptime accounts for is the machine's sleep, and is followed at once. Writes go on throughout, with right dates. An embedded database does the same, unless it is given a clock.

A clock that stays wrong for over a minute, or is wrong when the nodes start, cannot be told from a right one on one machine.

## Cost

When a slow clock is set right, or a virtual machine resumes without counting its pause as uptime, instants lag for a further minute, and reads of dates in that minute wait or are refused.

## Tests

`SteadyClockTest`. The check `clock_jump_on_one_machine`.
