# W231: an enum ignored the namespace that it named

Found by a model that tried earlier fixes.

## How it showed

An enum with `@Ident("appeal")` read `:stage/open` as its `OPEN`.

## Cause

`ComponentReader` looked only at the name of a keyword, and the annotation compiled on an enum without effect.

## Fix

Such an enum refuses the keywords of other namespaces.

## What was tried or rejected

An enum without the annotation still takes any namespace, as the released manual has it. It states none, and one that was guessed from its name would refuse `:claim.status/open` for `Status`.

## Test

`RecordsTest.anEnumThatNamesItsNamespaceTakesNoOther`, which failed before.

## Cost

None.
