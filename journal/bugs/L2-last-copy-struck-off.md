# L2: `member remove` and `replace` struck off the last copy of history

## Found by

A model that tested storage.

## How it showed

A keeper that was only stopped was taken for lost and retired, with exit 0, though no other had its segments. No command could bring it back.

## Cause

One unanswered probe meant "lost", and nothing counted the other copies.

## Fix

Both commands count sound copies on the other keepers, as `can-lose` does, and refuse if a segment in use has none or if they cannot count. They do so before they
change anything, and again just before they strike the node off. There is no flag to force it: a node whose disk is really lost can be started on an empty one, and then drains.

## Cost

Removing a lost keeper takes a listing of the others.

## Tests

`RedundancyCheckTest.aKeeperThatIsDownIsNotStruckOffWithTheLastCopy`. The check `last_copy_struck_off`.
