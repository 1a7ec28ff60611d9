# S40: member commands left a log group that one zone's loss stopped

## Found by

A model that tested zones as an operator would.

## How it showed

Five members lay two, two and one. `member remove` of the last exited with 0, and `verify` and `/health` were clean. The loss of either zone that was left then stopped all writes.
The same command could leave the keepers in two zones, and `member add --log` left two, one and one without a word.

## Cause

The member commands, `verify` and the health asked only whether a zone's loss could lose data. Only `init`, `up` and `zones` counted zones, and nothing asked whether the rest made a quorum.

## Fix

Every command keeps the log and the keepers in three zones. `verify`, `zoneLossStopsWrites` in `/health`, an alert and the console tell of a layout that cannot do without some zone.

Refusing every such layout was rejected. Four members in three zones always have two in one, so a group could neither grow to five nor shrink to three.
The command that gets there names the next step instead. Adding two members in one change would avoid that state, and was not built.

## Cost

`verify` fails between the two steps. The last member or keeper of a third zone can be replaced, but not removed.

## Tests

`ZonesTest.theLogKeepsThreeZonesAndTellsOfTheStepBetweenThreeAndFive` and `keepersStayInThreeZonesApartFromTheLog`.
