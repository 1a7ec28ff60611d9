# L64: `down` succeeded while services ran on

## Found by

A model that tested the operator's tools.

## How it showed

`down` printed "Stopped 0 nodes", the backup was made of the running cluster, and 40 of 60 writes were missing from the new one.

## Cause

`down` knew only the processes that hold a pid file, and took the lack of one for a stopped node.

## Fix

It asks each node that has an address of this machine, and fails if one answers. It names those on other machines. `member remove` says to stop any node that it could not. See [the design of a move](../moving.md).

## Cost

One call to each local node, which waits 2 s for a frozen one.

## Tests

`move_leaves_service_nodes_running.py` and `move_cut_at_every_step.py`.
