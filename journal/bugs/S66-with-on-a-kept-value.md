# S66: an empty `with` on a kept value showed a claim that had moved away

## Found by

A model that tested rights on a cluster.

## How it showed

`kept.as(ann)` rightly lacked a claim that had since moved south, but `kept.as(ann).with(nothing).after()` had it.

## Cause

A speculation is judged by the facts of its own basis. That was allowed for any value that had been the newest when it was taken, to cover the race between taking a value and its rights.

## Fix

A user's connection now takes the value and the rights from one view, so it has no such race. On any other value, `with` is `forbidden` unless the rights were certainly the same at its basis.

## Cost

`varve.db().as(viewer).with(...)` can be `forbidden` if a write lands between the first two calls. `varve.as(viewer).db()` cannot.

## Tests

`FilteredViewTest.aTransactionIsNotTriedByTheRightsOfAKeptValue`.
