# W251: a query or a pull took a Python set for a tuple

## Found by

A model that tried to break the fixes of writes.

## How it showed

`{7.5, 4.5}` found the site at `[4.5 7.5]`, and was bound as a tuple in that order.

## Cause

Typed JSON reads a set as an `Unordered`, which is a `List`.

## Fix

A query reads it as a set, and a relay is sent it as one. The fix of W249 refuses it in a lookup ref.

A first attempt changed only the query's inputs. Its test passed but the finder's script failed, since the query went to a relay.

## Cost

One more test of type for each collection among the arguments.

## Tests

`MeantAnswersTest.aTaggedSetIsReadAsASet` failed before the fix. `TaggedSetTest` was written with it.

The finder's script passed in one run on real processes.
