# W250: the -1 of `schema().entity` is taken as a tempid

## Found by

A model that tried to break the fixes of writes.

## How it showed

A function returned a `db/add` on `schema().entity` of a mistyped ident, and the fact went to a new entity.

## Cause

The fix of W241 watches what a `Db` returns, and not what its `Schema` does.

## Fix

It is open, and no fix has been tried. The schema could be watched too. But `attribute(name)` in a function's JVM asks by way of `entity`, so that alone would refuse a function that installs a missing attribute under the tempid -1.

## Tests

`FunctionReadsTest.norIsWhatTheSchemaDidNotFind` is expected to fail.
