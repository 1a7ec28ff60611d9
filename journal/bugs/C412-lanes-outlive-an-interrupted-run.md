# C412: an interrupted `bin/test` left its lanes' nodes running

## Found by

A model that ran the tests on a new machine.

## How it showed

After an interrupt, 21 nodes were still running.

## Cause

The runner sent SIGTERM to each lane's process group, and exited. `varve up` starts each node in a session of its own, so a node ends only if its test gets as far as `varve down`.

## Fix

Each lane's processes inherit a variable that names the run and the lane. When a lane ends, or ten seconds after an interrupt, the runner kills whatever still has it.

A namespace of process ids would need root. As a subreaper, the runner would have to reap every killed node at once, or tests would take it for alive.

## Cost

One reading of `/proc` for each lane.

## Tests

`LanesTest` in `testing/runner/test_runner.py`. Both its cases fail without the fix.
