# `transact` saved again what an import had saved under its name

## Found by

A model that tested the clients.

## How it showed

With one `--key K`, `transact a`, `import b` and `transact a b` saved b twice. The advice in W273's conflict leads to the second step.

## Cause

a was saved as `K` and b as `K/1`. `RunKeys.firstKey` took `K` for the first place and never looked at `K/1`, so b was sent as `K/2`.

## Fix

None yet.

## Tests

`RunKeysTest.aPaymentThatWasImportedAfterALoneOneIsNotSavedAgain`.
