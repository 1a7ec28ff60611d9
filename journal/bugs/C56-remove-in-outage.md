# C56: `member remove`, begun in an outage, acted on the founding group

## Found by

A model that tested the operator's tools.

## How it showed

It retired a node that was still a member, or dropped another member, and exited 0.

## Cause

The command built the new list, and decided whether the node was a member, from probes. If none was answered, it took the founders for the group.

## Fix

The command gives `GroupAdmin.change` only who leaves and who joins, which is applied to the group that a quorum has and that the change replaces. Whether a node is a member is read from a quorum too, and again before it is retired.

## Cost

None.

## Tests

`GroupChangeTest.anEditThatBeginsInAnOutageAppliesToTheGroupOfTheDay`. The check `remove_in_outage`.
