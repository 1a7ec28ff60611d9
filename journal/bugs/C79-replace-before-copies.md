# `member replace` did not say that a lost node's copies were still being made

## Found by

A model that read the operator's tools.

## How it showed

It ended with "has taken its place" while segments lacked a copy, which invited taking the next node away.

## Cause

A lost node is struck off at once, and its copies are made up afterwards.

## Fix

The command says so, and names `can-lose`, which waits for them. It does not wait itself, since another lost node may have to be replaced first.

## Cost

None.

## Tests

`CommandsTest.replacesALostStorageNode`.
