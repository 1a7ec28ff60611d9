# A lost id or number among a function's arguments means the new one
Status: open

## Found by

A model that fixed W12.

## How it showed

In a restored database, `[x/setRate ID 2]` with no `db` changed the entity that has that id now. A lost transaction number that a function puts into `db/unchangedSince` passes in the same way.

## Cause

The peer checks ids and numbers by their places, and only the function knows what its arguments are. The writer runs it, and is not told whether the caller gave `db`.

## Fix

None yet. The offer and the import's call need a field that says so. The writer can then refuse a doubtful id or number that stands among the arguments and comes out as an entity or a guard.
That refusal must not be kept as final, since the same request with `db` is right.

## Tried and failed

By reading only: the peer could refuse every argument that equals such an id, but amounts do, and in Java a plain write has no `db`.

## Cost

None.

## Tests

`RestoredIdentsTest.aFunctionNeedsItForSuchAnId` is expected to fail.
