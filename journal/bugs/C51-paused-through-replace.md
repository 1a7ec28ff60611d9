# C51: a node that was paused through a replacement never found storage again

## Found by

A model that tested the core.

## How it showed

A standby and a peer were paused while the only storage node was replaced. The peer stayed unhealthy, and the standby did not take over.

## Cause

Only storage nodes could name the group, and all that these nodes knew had been stopped.

## Fix

Every node says which group it knows. One that hears from no member asks the transactors and indexers, once a second. A standby's health still does not say whether it reaches storage.

## Cost

One new call, `log.group`.

## Tests

`GroupChangeTest.aNodeThatMissedTheReplacementOfAllItKnowsAsksTheTransactors`. The check `paused_through_replace`.
