# S45: a writer could keep a note after its claim had moved away

## Found by

A model that [tried rights](../rights-tried.md) on a cluster, before their release.

## How it showed

An adjuster gave a note a region of its own. The claim moved south, where nobody could read the note, and she still could. She also made
her own claim a note's second owner. The south could then not delete it, and when they unlinked it she read their edit. A nurse made one claim a component of another.

## Cause

A write was refused only if it gained a right at once.

## Fix

An existing entity may not come to meet a condition that it did not meet. A component may not be given a second owner, and all its facts must be the sender's to write.

## Cost

Under a rule, moving a component looks for its owners. Only somebody who may write everything can share one.

## Tests

`PolicyTest.norARightThatWouldOutlastTheClaimsMove` and `onlyWhoMayWriteAnEntityMakesItAComponent`.
