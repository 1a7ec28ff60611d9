# S48 and S49: a writer changed who sees an entity by giving it a new owner

## Found by

A model that [tried rights again](../rights-tried-again.md) on a cluster.

## How it showed

An adjuster moved an old note beneath a new component with a region of its own. The claim moved south, and she still read the note (S48).
She also made a claim a component and undid that. Nurses lost the claim, since it followed its last owner (S49).

## Cause

[S45](S45-rights-that-outlast.md) tried to tell harmless moves from harmful ones. But a move's effect depends on later changes, and on other people's rules.

## Fix

Somebody whom a rule limits can give no existing entity an owner. The checks that told moves apart are deleted.
Making a component meet both its own condition and its owner's was rejected: a part that is assigned to another adjuster would be seen by nobody.

## Cost

An adjuster who misfiles a note must write it again, or ask an admin to move it. A new component with a value of its own still stays behind when its record moves, as the manual says.

## Tests

`PolicyTest.anAdjusterGivesNoExistingEntityAnOwner`.
