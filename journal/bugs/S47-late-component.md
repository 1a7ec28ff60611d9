# S47: an exception does not hide a record that later became a component

## Found by

A model that [tried rights](../rights-tried.md) on a cluster, before their release.

## How it showed

A note is created by itself, with the attribute of a rule's condition. A later transaction makes it a medical note. The rule still shows it.

## Cause

Nothing in an entity's own family says that it has gained an owner elsewhere, and it is judged as a claim is.

## Fix

Open. Create such a note in the same transaction as the ref to it, or retract its own region. Looking for the owners of every claim would fix it, with one more fetch for each claim that a rule with an exception reads.

## Cost

None so far.

## Tests

`PolicyTest.evenIfItBecameAComponentLater`, which is expected to fail.
