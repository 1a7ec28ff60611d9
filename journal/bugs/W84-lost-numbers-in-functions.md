# A lost id or number among a function's arguments meant the new one

## Found by

A model that fixed W12.

## How it showed

In a restored database, `[x/setRate ID 2]` with no `db` changed the entity that has that id now. A lost transaction number that a function put into `db/unchangedSince` passed in the same way.

## Cause

The peer checks ids and numbers by their places, and only the function knows what its arguments are. The writer runs it, and was not told whether the caller gave `db`.

## Fix

A peer puts a `Doubt` on a request that gives numbers to a function without `db`: a write, an imported one or a speculation. `DoubtedCall` then refuses an argument
that may have been lost once the function reads by it, or returns it as an entity, an attribute or a guard. The refusal is not kept, since the same request with `db` is right.

The doubt stands before the encoded request and outside its digest, so a retry is recognised whichever release's peer sent it first, with `db` or without. No call of the protocol changes.
A peer of an earlier release sends no doubt, and its calls go unchecked until it is upgraded.

What a function compares or computes in its own code cannot be seen, as in a query (W13). The manual keeps that limit.

## Tried and failed

By reading only: the peer could refuse every argument that equals such an id, but amounts do, and in Java a plain write has no `db`.

## Cost

Such a request is 20 bytes longer, and a transactor of an earlier release refuses it. Transactors are upgraded before peers anyway. An amount is refused too if it equals
a doubtful id or number that the function uses of its own accord. Speed was not measured.

## Tests

`RestoredIdentsTest`, `DoubtTest`.
