# W255: a function's mistyped ref was saved as an empty slot

## Found by

A model that looked for more of [W250](W250-schema-entity-is-a-tempid.md)'s kind.

## How it showed

A function read a lookup ref with `coerce`, and put the result in a tuple. With a mistyped claim number, `[null, 50]` was saved. A swap took the same null as "has no value". It was not run on real processes.

## Cause

`Db.coerce` gives null for a ref that finds nothing, and null has a meaning in those two places.

## Fix

Once `coerce` has given a call null, null is `invalid` there, in what that call and its own calls return. A read that the writer only guessed at does not count.

## Cost

A function that tests for an entity with `coerce`, and then needs a null, must test with `resolve`.

## Tests

`FunctionReadsTest.aRefThatWasNotFoundIsNoAbsentValue` failed before the fix. `AnswersTest.soDoTheSchemasAndThatOfCoerce` was written with it.
