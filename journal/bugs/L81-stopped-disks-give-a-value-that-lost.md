# L81: a stopped cluster's backup took a ref's value that had lost

## Found by

A model that read the fixes of storage. The fixer reproduced it in the simulator.

## How it showed

A proposal reached one member, which went down while the others chose another value. The stopped disks gave the first. Refs hold the catalog, the refused keys and the access list, so a backup could lack an acknowledged change of those.

## Cause

`StoppedLog.peek` took the first value of the highest version, accepted or chosen.

## Fix

It takes the value of the highest ballot, as a restart would. A chosen value of that version or a later one prevails, since damage may have cost a member its last vote.

## Cost

None.

## Tests

`HoldingsTest.theStoppedDisksGiveNoValueThatLostToAnother`.
