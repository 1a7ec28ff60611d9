# `varve transact --key` was ignored if the transaction had a key

## Found by

A model that tried the earlier fixes of writes.

## How it showed

A file with one transaction and its own key was saved under that key, and the command exited with 0. `--user` and `--reason` were dropped likewise.

## Cause

Each option only filled a field that was absent.

## Fix

A lone transaction that contradicts an option is `invalid`. It may have the key `KEY` or `KEY/N`, as what is left of an earlier run does. Among several transactions the options still serve those without the field, as the manual says.

## Cost

A script that gave both must drop one.

## Tests

`CommandsTest.anOptionThatALoneTransactionContradictsIsNotIgnored`.

The first case is now refused on a real cluster.
