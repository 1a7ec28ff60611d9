# W250: the -1 of `schema().entity` is taken as a tempid

## Found by

A model that tried to break the fixes of writes.

## How it showed

A function returned a `db/add` on `schema().entity` of a mistyped ident, and the fact went to a new entity.

## Cause

The fix of W241 watches what a `Db` returns, and not what its `Schema` does.

## Fix

A function gets a schema that is watched too, in every earlier version. `attribute(name)` gives null and not -1, so it leaves no mark. In a function's JVM it now asks in one step, and no longer by way of `entity`.

The other results of `Db` and `Schema` were read for the same mistake. The null of `coerce` had it, as [W255](W255-unfound-ref-taken-as-no-value.md). A null or an unused id in an entity's place is already `invalid`.

An application that puts the -1 of `Database.schema().entity` in its own request still makes a new entity. That request is the same as one that means the tempid, and nothing ties it to the look-up.
Throwing there would break every program that compares with `Ids.NONE`, as the Javadoc says to.

## Cost

A function that makes a missing ident under the tempid -1 must use another. Each `schema()` of a function makes one small object.

## Tests

The three cases of `FunctionReadsTest.norIsWhatTheSchemaDidNotFind` failed before the fix. `AnswersTest.soDoTheSchemasAndThatOfCoerce` covers the second JVM. The finder's script passed in one run on real processes.
