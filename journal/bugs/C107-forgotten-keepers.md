# C107: a `recover` that loses a keeper's addition hides its segments, if every keeper restarted too
Status: open

## Found by

A model that fixed L23.

## How it showed

In a simulation, segments moved to new keepers, the list was put back, and all keepers restarted at once. Reads failed with "no keeper has".
Nothing is deleted, and the segments are found once those nodes are added again.

## Cause

A keeper holds the list only in memory, so none is left to restore it.

## Fix

None was built. A keeper could store its list on its disk. It would then have to tell a list that was lost from one of an old disk, and from that of a
keeper that was struck off on purpose.

## Cost

None.

## Tests

`LostListTest.segmentsAreFoundThoughEveryKeeperRestartedWithTheRecovery` is expected to fail.
