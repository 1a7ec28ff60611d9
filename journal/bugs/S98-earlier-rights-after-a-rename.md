# A restore's own steps showed a renamed attribute

## Found by

A model that tested the operator's tools.

## How it showed

An excepted attribute was renamed, and the policy was set with its new name. A restore to before that said to "define" the new name. The printed policy then excepted only that empty attribute, and an adjuster read the medical notes.

## Cause

`LaterRights` took every later name for a new attribute.

## Fix

If there is a policy, the restore prints each later rename of an attribute that it keeps, in order, to be saved first. A rename alone can hide an attribute, so it needs `--earlier-rights` too.

## Cost

A harmless rename under a policy also needs that option. It is on the path of no read or commit.

## Tests

`EarlierRightsTest.anAttributeThatWasRenamedLaterIsRenamedAgainAndNotDefined`, whose first assertion failed before the fix.
