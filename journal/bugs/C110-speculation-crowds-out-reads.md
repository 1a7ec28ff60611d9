# C110: one large speculation crowded out small reads, and its own scans

## Found by

A model that tested the fix of C2.

## How it showed

Beside one client's large speculations, most pulls of an ordinary claim were `overloaded`. A `with` that retracted an entity of 20 to 30 MB was refused on an idle peer, every time.

## Cause

A speculation counted up to all of the 80 MiB for what reads fetch. That had no reserve for small reads, and the speculation's own scans took it for other reads'.

## Fix

A speculation counts a quarter of that at most, which leaves a scan nearly alone. Holds of up to 1 MiB have a third of the limit beyond whatever large ones hold.

## Cost

A larger speculation is undercounted, and four can run at once. Reads may hold 26 MiB more. Speed was not measured.

## Tests

`LargeValuesTest.aSpeculationLeavesRoomForItsOwnScans` and `largeHoldsCrowdOutNoSmallOnesAndThoseHaveALimitToo`. The check speculation_crowds_out_pulls.
