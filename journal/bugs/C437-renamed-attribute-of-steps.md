# C437: a renamed attribute of steps stopped the library's upgrade

## Found by

A model that read the fixes of erasure.

## How it showed

The transaction that adds a release's new attribute also defined the old names. After a rename it was a `conflict`, and so was every step.

## Cause

The whole schema was sent if its last attribute was missing.

## Fix

Only the missing attributes are sent.

## Cost

None.

## Tests

`SealFaultsTest.stepsGoOnIfTheirAttributesWereRenamedBeforeTheUpgrade`.
