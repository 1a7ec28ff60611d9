# `transact` saved again what an import had saved under its name

## Found by

A model that tested the clients.

## How it showed

With one `--key K`, `transact a`, `import b` and `transact a b` saved b twice. The advice in W273's conflict leads to the second step.

## Cause

a was saved as `K` and b as `K/1`. `RunKeys.firstKey` took `K` for the first place and never looked at `K/1`, so b was sent as `K/2`.

## Fix

A run of several that takes `K` for its first place is a `conflict` if `K/1` is saved too, unless one of its transactions has that key as its own. A lone transaction can still be sent again.

## Cost

One more inquiry in such a run. It is refused even if `K/1` is none of its transactions. An import that is still in flight is not seen.

## Tests

`RunKeysTest.aPaymentThatWasImportedAfterALoneOneIsNotSavedAgain`.

## The other order

`transact a`, `transact a b` and `import b` saved b as `K/2` and `K/1`. An import whose first transaction is not saved is now a `conflict` if `K` and `K/2` are saved and `K/1` is not.
That holds in any order, and if b has been given a key. It costs one call at the start of an import whose transactions have keys.

`RunKeysTest.aPaymentThatFollowedALoneOneIsNotImportedAgain` failed before this.
