# S68: a limited writer added facts to past transactions and to the policy

## Found by

A model that reviewed the causes of the known bugs.

## How it showed

A nurse put `note/body` on an admin's transaction, on an enumerated value and on `:db.rights/rules`.

## Cause

Her rule has no condition, so it covers whatever has no owner.

## Fix

A limited writer changes no earlier transaction, and no existing entity that has or gets an ident.

## Cost

Editing an enumerated value takes somebody who may write everything.

## Tests

`GuardedWritesTest.aLimitedWriterWritesOnlyOnRecordsAndHerOwnTransaction`.
