# C139: a query over all the attributes of an entity with many documents was `too-large`

## Found by

A model that read the fix of C123, which caused it.

## How it showed

`[?c :claim/number 1] [?c ?a]` was `too-large` if the claim's values passed what one read may hold, though its answer was one count.

## Cause

For a known entity a data pattern asked for its facts as one list. C123 began to charge that list to the read, and made only scans stream.

## Fix

A pattern with no attribute scans the entity, as `datoms` does.

## Tried and failed

Scanning for a known attribute too was weighed and not built. A single value always fits, and a long list would be gone over once for each 16 MiB.

## Cost

Such a pattern takes a round trip for each attribute of a giant entity. Over an entity with a list of 600,000 numbers it took 1.1 to 1.5 s in place of 0.9 to 1.2 s, in three warm runs each on shared cores.

## Tests

`LimitsTest.aPatternStreamsAnEntityThatNoReadCanHold`. On a cluster, with C123's entity of 133 texts of 3 MB, the count took about 5 s on shared cores, and twelve at once were all answered.
