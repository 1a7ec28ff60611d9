# C123: one read of an entity with many large single values ended a peer

## Found by

A model that read `Scanner`.

## How it showed

An entity had 133 attributes with a text of 3 MB in each. A pull of `*` or of those attributes by name, `datoms` of the entity, a query over its attributes and a speculative retraction each ran
a heap of 512 MiB out. So did 200 threads that pulled one attribute each.

## Cause

An entity whose history is too long to cache is read with one seek for each single-valued attribute. All were started at once, and only the values of lists were counted.

## Fix

Seeks of large blocks queue for the same room as other fetches of those. Each value is held as it lands, and charged to its read in turn, so that past 80 MiB the read is `too-large`. A scan of one such entity
goes attribute by attribute, and so streams any size.

A transaction is limited by the heap alone, since `db/unchangedSince` reads the whole entity and has to go on working. So retracting an entity that the writer's heap cannot hold is `overloaded`, each time. It
would be `too-large` anyway: retract its attributes a few at a time.

## Cost

A scan of one giant entity takes a round trip for each attribute that it has, in place of one for all. Not measured.

## Tests

`LargeValuesTest.anEntityWithManyOfThemIsStreamedAndIsNotFetchedWholeToBeRefused`.
