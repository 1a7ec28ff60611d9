# C444: a brief read lost its hedge beside a patient one

## Found by

A model that tested the read path. No release had it: the fix of C379 brought it.

## How it showed

With one relay of two paused, a read with a short limit waited for an older read of the same claim, and was not hedged in its own time. Since [C442](C442-joined-fetch-outlasts-a-read.md) it stopped waiting after three fifths of its limit, so its hedge came late.

## Cause

A fetch is hedged, and given up, by the limit of the read that makes it. Reads with any limit joined it.

## Fix

A read joins only a fetch that began with about the time that it has left itself, to within a quarter. Joining any fetch with less time was rejected: that one may give up when the joiner's time is half spent.

## Cost

A crowd makes up to four fetches for each doubling between its least and its most time left.

## Test

`CrowdTest.aBriefReadIsHedgedInItsOwnTimeBesideAPatientOne`, which fails without the fix.
