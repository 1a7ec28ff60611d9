# S61: an adjuster read a note that was also linked as medical

## Found by

Two models: one tested backups, and one reproduced what the journal admitted.

## How it showed

An admin filed a plain note as a medical note too, and adjusters went on reading and changing it. After a restore, a medical note that was shared with a southern claim showed to the south.

## Cause

Only the owner in a part's own family of ids counted. A restored database gives new parts other families, and then any one way up was enough.

## Fix

Under [the new rule](../rights-one-rule.md) an excepted ref on any way up hides a part, and ids decide nothing.

## Cost

Under the manual's policy such a note is hidden from nurses too, since it also lies beneath `claim/notes`.

## Tests

`CoveredRecordsTest.anExceptionOnAnyWayUpHidesAPart`.
