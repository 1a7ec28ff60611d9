# C437: a renamed attribute of steps stopped the library's upgrade

## Found by

A model that read the fixes of erasure.

## How it showed

It was only read: the transaction that adds a release's new attribute also defines the old names, which conflicts with a rename.

## Cause

The whole schema was sent if its last attribute was missing.

## Fix

Only the missing attributes are sent.

## Cost

None.

## Tests

`SealFaultsTest.stepsGoOnIfTheirAttributesWereRenamedBeforeTheUpgrade`.
