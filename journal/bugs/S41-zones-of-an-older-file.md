# S41: an older cluster file turned the log's zone guards off

## Found by

A model that tested zones as an operator would.

## How it showed

With the file from before `varve zones`, `member remove` left two of three members in one zone, and `verify` passed. With the right file back,
storage nodes that had not restarted still said `logInOneZone: false`.

## Cause

The guards believed a file that had no zones. The check against the keeper list looked only at nodes that had one. A node's gauge used the file as it was at the start.

## Fix

Any difference between a keeper's zone in the file and in the stored list fails `verify`, `can-lose --zone` and the commands that change members.
`varve zones` must be able to mend such a difference, so it refuses only to move a keeper that it was not told to.

Storage nodes follow the keeper list, which is right even where nobody has copied the new file. A log member that keeps no segments is not in that list, so they read the file again too.

## Cost

Each storage node reads the list and the file every 2 s. The zone of a member that keeps no segments is still recorded only in the file.
An older copy that differs in nothing else is not noticed.

## Tests

`ZonesTest.anOlderClusterFileTurnsNoGuardOff` and `keepersStayInThreeZonesApartFromTheLog`.
