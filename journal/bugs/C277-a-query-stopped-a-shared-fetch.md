# C277: a sound query failed as `internal` on a peer without relays

Found by a model that checked a record of requests under load.

## How it showed

Under a policy, a few queries in each run got status 500, with `NonBlockingAttempt$GivenUp`. Peers with relays had none.

## Cause

It came with [C216](C216-queries-hold-a-relay.md). `BlockStream` was to count a scan's rows against its query, and not those of a fetch. It told them apart by a field that a fetch sets too.
So a query that had become long threw inside a fetch's future, which made an internal error of it.

## Fix

A scan says that it is one.

## Test

`CountedWorkTest.aFetchIsNotStoppedByTheQueryThatBeganIt`, which failed before.

## Cost

A fetch's rows are not counted as work. Each fetch has its own limit of datoms.
