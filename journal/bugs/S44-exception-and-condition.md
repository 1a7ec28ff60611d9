# S44: an exception did not hide a component that met the condition itself

## Found by

A model that [tried rights](../rights-tried.md) on a cluster, before their release.

## How it showed

A medical note was given `claim/region`, as in a schema that puts a tenant on every entity. Adjusters then read it and its attachments.

## Cause

An entity with the condition's attribute was judged by that alone.

## Fix

A rule does not cover a component if it excepts some ref on every way up from it. [S47](S47-late-component.md) is what remains.

## Cost

Such a component costs a look for its owners, under a rule that excepts components. Others cost nothing more.

## Tests

`PolicyTest.anExceptionHidesAComponentThatMeetsTheConditionItself`.
