# C87: nothing started where `/proc/uptime` could not be read

## Found by

A model that read the fix of W26.

## How it showed

By reading: the clock read that file as its class was loaded, and threw. A service with `ProcSubset=pid` has no such file.

## Cause

The file tells a machine's sleep from a step of its clock, and was taken for granted.

## Fix

Without it the uptime is zero, so a sleep is a step like any other and is followed after a minute.

## Cost

On such a system, instants lag for a minute after a sleep.

## Tests

`SteadyClockTest.withoutAnUptimeASleepIsFollowedOnceItHasLasted`.
