# C184: repairs time out while reads saturate the keepers

Open.

## Found by

Seed 402340 of the simulation, at eeb1fb5e. It passes at 74a0df67, but any change gives a seed another course, so that does not show which release brought it.

## How it shows

A keeper was cut off for 3 s. For the next 30 s its repairs timed out, and `can-lose` rightly kept saying no. Commits took up to 17 s. No other invariant broke before the run stopped.

## Cause

The seed draws one reading thread for each keeper, a directory cache of 2,000 bytes, no caches to speak of in the writer, and a flush for every transaction.
The two sound keepers each loaded a segment's directory about 440,000 times, for 470,000 ranges. Their reads timed out for repairs as for everybody else.
Merges failed too, which left 29 runs, and so kept each read dear. This is from the nodes' counters and logs. No remedy was tried.

## Remedy, not built

Keep a share of a keeper's reads for repairs and merges. Nobody has tried to make it show with default settings.

## Test

`SeedsTest.aKeeperRecoversWhileReadsSaturateTheOthers`. It rests on the seed, so an unrelated change can make it pass. Script these settings then, and do not take the bug for fixed.
