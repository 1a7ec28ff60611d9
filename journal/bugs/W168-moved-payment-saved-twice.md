# `varve transact`, run again, saved a payment twice if it had moved

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

A run saved a keyed claim and a keyless payment, and then stopped. With a schema put first, or the claim left out, a run with the printed key saved the payment again and exited with 0.

## Cause

The key came from the place among all transactions. Keyed ones left gaps, so a payment that moved into a gap met no conflict. Nor did anything notice a saved transaction that was later given a key, there or in `import --any-order`.

## Fix

Keyless transactions are counted among themselves, so their saved keys have no gap. `PlaceKeys` has the keys and conflicts that imports use too. Before it saves anything, a run with `--key` and a keyed transaction compares each keyless one with what is saved, and requires the next key to be free. An import in any order makes that last check at its first keyed transaction. An empty `--key` is refused.

## Not chosen

Refusing a keyless transaction after a keyed one, as imports do, would break `transact` for inputs that the manual allows.

## Cost

Up to two more calls for each keyless transaction of a mixed input. A mixed input that 0.5.0 saved in part is refused, with the key to give.

## Tests

`RunKeysTest`, with random edits; `ImportOrderTest.inAnyOrderOneThatWasSavedWithoutItsKeyIsNotSavedAgain`.
