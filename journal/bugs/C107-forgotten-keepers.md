# C107: a `recover` that loses a keeper's addition hides its segments, if every keeper restarted too

## Found by

A model that fixed L23.

## How it showed

In a simulation, segments moved to new keepers, the list was put back, and all keepers restarted at once. Reads failed with "no keeper has".
Nothing is deleted, and the segments are found once those nodes are added again.

## Cause

A keeper holds the list only in memory, so none is left to restore it.

## Fix

A keeper writes each list that it adopts into `segments/deleted`, and starts from that as the list that it holds. The rule of L23 does the rest. An old disk,
or a keeper that was struck off, has a lower version than the committed list, and changes nothing. It still acts on no list until a quorum has confirmed one.

## Cost

One small write for each change of the list. Earlier releases pass over the file's new end. A keeper whose disk refuses that write remembers the list only in memory.

## Tests

`LostListTest`: `segmentsAreFoundThoughEveryKeeperRestartedWithTheRecovery`, `aKeeperThatWasStruckOffDoesNotListItselfAgain`.
