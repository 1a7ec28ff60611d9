# W198: a past answer changed once it was indexed

Found by a model that tested queries.

## How it showed

`[(< ?name ?start)]`, with a bound that `subs` had cut inside a character beyond U+FFFF, counted 5,000 names, and none after indexing. A join on such a text was `invalid` with an index and answered without.

## Cause

`Key.text` wrote half a surrogate pair as `?`, so the key of the bound sorted far below the bound. Hashing such a text for a look-up threw.

## Fix

The key of such a text now sorts where `Values.compare` puts it, which also mends the ranges of `/v1/datoms` and `indexRange`. A query makes no probe, bound or sieve of a value that no fact can have (`ValueCodec.canBeStored`). That includes a date past the year 9999.

## Test

`HalfCharactersTest`.

## Cost

One more pass over each text that becomes a key or a probe. No stored key changes.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
