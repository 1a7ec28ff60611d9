# C313: a function that deletes the oldest task was `overloaded`

## Found by

A model that tried to break the day's fixes.

## How it showed

With 12,000 tuples that hold refs, 69 of 200 calls by eight clients were `overloaded`.

## Cause

The last fix of [C177](C177-large-new-unique.md) sent a retraction back whenever its search of the tuples had not covered its entity. Such a function picks another entity in each turn.

## Fix

After two searches it is not sent back again, and reads the tuples in its turn. Undoing that part would have done so after one, also for an entity that gains one older component.

That read holds up other writes, and is what remains of C177. Left to try: an index of the refs in tuples.

## Cost

Such a call may read the tuples three times, where 0.5.0 read them twice.

## Tests

`EffortTest.oneWhoseEverySearchIsSpoiledIsSavedAllTheSame` failed before the fix. `andReadsLittleInItsTurn` is expected to fail.
The finder's script passed in one run on real processes.
