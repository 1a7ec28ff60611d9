# W87: `db/unchangedSince` missed a change to a former component

## Found by

A model that read the rules of transactions, and a model that tested the core.

## How it showed

A claim was read with its notes. `claim/notes` then ceased to be a component attribute, and a note was edited. A guard with the `t` of the read passed.

## Cause

The guard followed only the attributes that are components today.

## Fix

It also follows those that have been at any time since its `t`. The reference model does the same.

## Cost

One read of an attribute's own history for each ref attribute that a guard meets. Not measured.

## Tests

`ComponentTest.unchangedSinceCoversWhatWasAComponentThen`.
