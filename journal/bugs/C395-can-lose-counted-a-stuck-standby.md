# C395: `can-lose` counted a standby that could not read the log

## Found by

A model that tested the operator's tools.

## How it showed

A standby of 0.6.0 stopped at `db/enableConstraints`, and stayed healthy. `can-lose` gave up the writer, and writes stopped for two minutes.

## Cause

It asked only whether the standby answered. C210's guard had gone by releases, and went with 0.5.0.

## Fix

`can-lose` and `handover` count a standby only once it reaches the t that the log had when they asked. That holds whatever has stopped it. The transaction itself is still accepted beside 0.6.0.

## Cost

One call to the log's members. A no takes 10 s, and a refused handover 30.

## Tests

`HandoverTest.aHealthyStandbyCountsOnlyOnceItHasReadTheLog`, and `can_lose_beside_stuck_standby.py`.
