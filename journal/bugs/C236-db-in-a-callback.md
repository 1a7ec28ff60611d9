# `db()` in a callback of `transactAsync` hung on an embedded database

## Found by

A model that tested the clients.

## How it showed

`transactAsync(r).thenApply(saved -> connection.db())` failed with `NOT_READY` after 5 s, though the write was saved.

## Cause

The future was completed on the thread that delivered the reply, which was also the one to publish the transaction.

## Fix

An application's future is completed on a virtual thread of its own.

## Cost

One more hand-over between threads for each asynchronous write, HTTP's included. Callbacks of different writes may run in any order.

## Tests

`ChainTest.aCallbackMayReadTheDatabaseWithItsTransaction`.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
