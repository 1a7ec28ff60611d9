# L12: `member replace`, begun in an outage, retired the only node with the log

## Found by

A model that tested the operator's tools.

## How it showed

After an outage of 2 s at its start, the command moved only the segments, retired the one log member and exited 0.

## Cause

The command built the new list, and decided whether the node was a member, from probes. If none was answered, it took the founders for the group.

## Fix

The command gives `GroupAdmin.change` only who leaves and who joins, which is applied to the group that a quorum has and that the change replaces. Whether a node is a member is read from a quorum too, and again before it is retired.

## Cost

None.

## Tests

`GroupChangeTest.anEditThatBeginsInAnOutageAppliesToTheGroupOfTheDay`. The check `member_change_in_outage`.
