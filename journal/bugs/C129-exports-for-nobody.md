# C129: a signer made exports whose callers had left

## Found by

A model that read the signer.

## How it showed

By reading, and in a simulation. Up to 64 exports wait their turn, and each was made however long it had waited. After a burst of slow ones, later callers would time out behind work for nobody.

## Cause

The queue had a length, but no deadline.

## Fix

An export that has waited for 60 s, which is the longest that a peer does, is refused when its turn comes.

## Cost

None known. A caller's shorter limit is not sent, so such an export may still be made within those 60 s.

## Tests

`ExportTest.noExportIsBegunOnceItsCallerHasLeft`.
