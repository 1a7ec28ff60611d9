# S47: an exception does not hide a record that later became a component

## Found by

A model that [tried rights](../rights-tried.md) on a cluster, before their release.

## How it showed

A note is created by itself, with the attribute of a rule's condition. A later transaction makes it a medical note. The rule still shows it.

## Cause

Nothing in an entity's own family says that it has gained an owner elsewhere, and it is judged as a claim is.

## Fix

Every entity that meets a condition is checked for an excepted ref above it, however and whenever it was made. If there is one, it
follows its owners. Once unlinked it follows its last owner, until another takes it.

A mark written into the note's family would save the look, but old data has none, and an attribute can become a component at any time.
Letting an entity's own value always decide would bring back [S44](S44-exception-and-condition.md).

## Cost

Under a rule with a condition that excepts a component attribute, each claim costs a lookup for every component attribute. They share one
more fetch, and are then cached. This has not been timed, and the figures in [rights](../rights.md) are from before it.

## Tests

`PolicyTest.evenIfItBecameAComponentLater` and `RandomPolicyTest`.
