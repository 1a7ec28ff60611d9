# On a cluster, a function saw no names of an entity

## Found by

A model that tested the core as its users do.

## How it showed

A function that added up facts by `schema().names(a)` saved 0 in place of 750. `attributeEver` likewise missed a later attribute.

## Cause

The stand-ins in the functions' JVM did not pass those two calls on, so the built-in schema and a default answered.

## Fix

Both ask the node. A test lists what the stand-in schema may inherit. The other defaults of `Db` that the stand-in keeps are hints.

## Cost

None.

## Tests

`WorkersTest.aFunctionSeesNamesAndLaterAttributes` and `aFunctionsSchemaInheritsOnlyWhatReadsNoNamesItself`. Both failed before the fix.

The finder's script now saves 750 on a real cluster, 3 times of 3.
