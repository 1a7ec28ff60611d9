# A lost id or number among a function's arguments meant the new one

## Found by

A model that fixed W12.

## How it showed

In a restored database, `[x/setRate ID 2]` with no `db` changed the entity that has that id now. A lost transaction number that a function put into `db/unchangedSince` passed in the same way.

## Cause

The peer checks ids and numbers by their places, and only the function knows what its arguments are. The writer runs it, and was not told whether the caller gave `db`.

## Fix

A write to a forked database is refused unless it names that database, whatever it holds. [Naming a forked database](../forks.md) has the design, its cost, and the case that no fix can cover.

## Before that

A peer puts a `Doubt` on a request that gives numbers to a function without `db`: a write, an imported one or a speculation. `DoubtedCall` then refuses an argument
that may have been lost once the function reads by it, or returns it as an entity, an attribute or a guard. The refusal is not kept, since the same request with `db` is right.

The doubt stands before the encoded request and outside its digest, so a retry is recognised whichever release's peer sent it first, with `db` or without. No call of the protocol changes.
A peer of an earlier release sends no doubt, and its calls go unchecked until it is upgraded.

Left: what a function compares or computes in its own code cannot be seen, as in a query (W13). So `[claim/undo claim 4]`, which retracts the notes whose `t` is 4, takes the new transaction 4 for the lost one.

No exact fix exists while arguments have no types. The writer sees only what a function reads and returns. One that keeps the notes whose `t` is its argument, and one that keeps those whose amount is, can read the same facts and return the same
operations, and only the first must be refused. Refusing both refuses most amounts for good. Functions would have to declare which arguments are transactions or entities, and today's do not.

## Tried and failed

By reading only: the peer could refuse every argument that equals such an id, but amounts do, and in Java a plain write has no `db`.

An experiment was built, and taken out again. It ran each doubted call twice more: on a view of the database that had skipped the number, and on the real one with the fork's number as the argument. It refused the call if both changed the outcome alike, or if the argument moved a guard.
That caught tests of order, of a version and of an id. But a model that tested it broke it both ways. `claim/undo` still went through if the fork's own transaction had touched the claim, since the two runs then differ. And a sound function that picks its guard by a claim's number was refused for good.
The renumbered run alone would refuse any function that stores a transaction's number, or puts one into text.

## Cost

After a fork, callers must name the database.

## Tests

`RestoredIdentsTest.soDoesANumberThatAFunctionUsesOrOnlyCompares`.
