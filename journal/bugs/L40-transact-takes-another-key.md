# `varve transact --key K` took an equal payment under `K/1` for its own

## Found by

A model that tested the clients.

## How it showed

After `--key inv-7/1`, an equal payment under `--key inv-7` was acknowledged and not saved.

## Cause

The command took any saved `K/1` for the first transaction of an earlier, longer run.

## Fix

It does so only if such a run has [left its mark](W169-key-hidden-by-a-policy.md). Otherwise it is a `conflict` that asks for the key.

## Cost

An input that 0.5.0 began, and that has shrunk to one transaction, needs its key given. A run of several still owns the keys `K/N`, as an import does.

## Tests

`RunKeysTest.aLonePaymentIsNotTakenForAnEqualOneWhoseKeyOnlyLooksNumbered`.
