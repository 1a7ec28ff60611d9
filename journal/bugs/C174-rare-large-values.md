# C174: one pull over rare documents ended a relay and its peer

## Found by

A model that tested the cold writer, before a release.

## How it showed

A store had 10 million facts in 491,520 claims. One claim in 4,096 had a document of 4 MiB. One pull of small values from those 120 claims ended
a relay of 384 MiB, and then a peer with the default heap.

## Cause

Since [C158](C158-cold-writer.md), an extent that ends with its shard is not suspected of large blocks, unless its run is mostly large values.
So the pull fetched all 120 documents together.

## Fix

Each first reply is looked at as it lands. If it starts with a large block, or stops well short of its limit, the reader lets go of it and
remembers the extent. The read then starts again, and counts the extent as any other that has large blocks.

Suspecting every run that has long values would have been simpler. But a value is long from 37 bytes, so that would have brought C158 back.

One run of each, on four crowded cores. The relay and the writer had 384 MiB.

| | Before C158 | After it | With this fix |
| --- | --- | --- | --- |
| A peer with no relay, that pull | Answers | Dies | Answers |
| The same, 120 pulls of one claim each | Answers all | Dies | Answers all |
| A loading relay, that pull | Times out | Dies | Times out |
| The same, 120 pulls | Dies | Dead already | Lives. 64 answered, 49 refused, 7 timed out |
| A cold writer, 120 writes within 15 s | Dies | Dies | Lives. 5 commit |

## Cost

The first large block that a process meets in an extent is fetched twice, and `run_fetched_bytes` counts it once. Each block request has one more future. Speed was not measured.

## Limit

A large block that lay past a full first reply was still not counted, which is [C175](C175-late-large-blocks.md). Only sizes in the run's directory would end the guessing.

## Tests

`RareLargeValuesTest`.
