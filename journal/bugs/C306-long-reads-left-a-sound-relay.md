# C306: late in a long read, every call of over 15 ms went to storage too

The fix of C221 caused it.

## Found by

A model that read that fix.

## How it showed

In the simulation, a read with a limit of 30 s made 700 calls to a sound relay that was 30 ms away. Its peer opened the runs and read storage.

## Cause

After three fifths of a read's limit, a relay had 15 ms for each call, however much time was left.

## Fix

It has the same share of the time left as 15 ms is of 2 s, and at least 15 ms. So nothing changes at the usual limit.

To give each call three fifths of the time left was considered. By arithmetic, a read of twenty calls of 0.3 s would then fail beside sound storage.

## Cost

A long read beside a slow relay turns to storage later.

## Test

`SoundSourceTest.aLongReadStaysWithASoundRelayThatIsFarAway` failed before the fix.
