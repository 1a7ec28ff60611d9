# C358: the test of placement that ignores zones passed by luck

## Found by

CI, where none of 50 seeds with the plant broke `READS_KEEP_WORKING`.

## Cause

A run ends at its first broken invariant. With the plant, that is nearly always `PROGRESS`: of 70 seeds, 44 waited in vain for a copy in each zone and 21 for the tail
to be trimmed. With at most 3 keepers in a zone, few segments have all their copies in one. A failed read came first in 2 seeds, and in 6 at 35644b19. Chance can
explain that difference (p = 0.27), though 70 seeds cannot rule out a real one.

## Fix

`EmptiedZone` stages the loss. A zone with 10 of 12 keepers loses its disks, and a peer then reads with empty caches. In 60 of 60 seeds the plant loses 11 to 25 segments
in use, and a read fails. Without the plant, none is lost and all 60 pass.

The first version missed 1 seed of 30, where the log's few segments seem to have been spared, and the lost runs were replaced within 10 s. So the log is now left unmerged. That version
caught the plant in 10 of 10 seeds at 35644b19, so the new read path shows no sign of hiding a failed read.

## Tests

`ZoneLossTest.placementThatIgnoresZonesIsCaughtByWhatItLoses` and `aZoneWithMostOfTheKeepersLosesNothingWithItsDisks`.
