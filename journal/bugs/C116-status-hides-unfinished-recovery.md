# C116: `varve status` did not say that a `recover` was unfinished

## Found by

A model that tested the operator's tools gave the lead, and a model that fixed the commands reproduced it.

## How it showed

After a `recover` had stopped half-way, the members were `voting` and the peer stayed `starting`. Only the nodes' logs said why.

## Cause

The command showed only what the nodes' health says.

## Fix

If no transactor is writing and a member votes, it asks the log group whether the catalog is of an earlier era.

## Cost

Up to 3 s more for `status`, while no transactor writes.

## Tests

`RecoverTest.theStatusSaysThatOneIsUnfinished`.
