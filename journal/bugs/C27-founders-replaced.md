# C27: parts of a node lost the log group once its founders were replaced

## Found by

Two models, which tested the operator's tools and the log.

## How it showed

After three `member replace`, changes of attributes, checkpoints, exports and `/authority.crl` failed with "no log node answered" until the nodes restarted.

## Cause

Each client of the log had its own view of the group, which began with the founders and learned only from its own calls. Some clients were idle during the change, and one was made anew for each call.

## Fix

A node has one view, `GroupView.of`, and no other can be made. Every node asks the group each second, for revocations or for its freshness, which keeps that view current.

## Cost

None.

## Tests

`GroupChangeTest.anIdleClientFollowsTheGroupThroughTheOthersOfItsNode`. The check `founders_replaced`.
