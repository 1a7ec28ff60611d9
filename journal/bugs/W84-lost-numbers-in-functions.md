# A lost id or number among a function's arguments meant the new one
Status: open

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

What a function compares or computes in its own code is found by experiment, since functions are pure. `Trial` runs the call on a `Renumbered` database, which has skipped the
number or id, and on the real one with the fork's number, or an unused id, as the argument. An amount makes no difference to the first, and the function's own numbers make none to the second.
If both change the outcome in the same way, or the argument moves a guard, the call is `lost-history`.

A text of digits alone counts as a number.

Left: a number that the function takes out of other text, such as `v57`. Any text may encode any number, so there is no argument to replace, and the renumbered run alone cannot tell it from a number that the function stored itself. Also left are an id that it computes by arithmetic or compares with an attribute's, and any but the lowest 16 doubtful numbers of one call.

## Tried and failed

By reading only: the peer could refuse every argument that equals such an id, but amounts do, and in Java a plain write has no `db`. The renumbered run alone would refuse a sound function
that takes an amount, and also stores a transaction's number or puts one into text.

## Cost

Such a request is 20 bytes longer, and a transactor of an earlier release refuses it. Transactors are upgraded before peers anyway. An amount is refused too if it equals
a doubtful id or number that the function uses of its own accord. Such a call runs twice if any of its numbers lies past the fork, and twice more for each of those if it uses transactions' numbers itself. All runs share the 30 s. Speed was not measured.

## Tests

`RestoredIdentsTest`, `DoubtTest`. `aFunctionNeedsItForANumberWithinText` is expected to fail.
