# C3: what a read built was not counted

## Found by

A model that tested queries.

## How it showed

Lists of long URIs or keywords, a recursive `:xform str`, one value under 2,000 names as CSV, 600 groups, a `split` of 12 MB, and five slow streams each ended a
peer.

## Cause

Some types were sized as 32 bytes, functions and transforms built first and were charged later or never, and a stream kept 128 pulled rows after it had closed
their budget.

## Fix

Queries size those types as pulls do, by their length. Groups and parts have bounds. A pull charges what a transform builds, and each further name of a value.
An iterator keeps about 4 MiB of pulled rows, and pulls the rest again.

## Tried and failed

Keeping a stream's allowance open was not tried: an iterator that is dropped would hold it for good.

## Cost

Rows of large pulls may be pulled twice at the start of a stream. Not measured.

## Tests

`BuiltValuesTest`, three cases of `LargeValuesTest`, and the checks read_memory and slow_streams.
