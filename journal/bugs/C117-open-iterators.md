# C117: iterators that were left open, and an entity's reverse refs, could fill the heap

## Found by

The journal of C2 admitted it, and a model that read `Scanner` and `PeerEntity` reproduced it.

## How it showed

130 scans of documents of 3 MB, each left after its first step, ran a heap of 512 MiB out. `Entity.get` of a reverse ref built a list of any length.

## Cause

An iterator is never closed, so its buffers were counted only while it opened them. It also kept the unindexed facts of its time from being dropped. `Entity` read with no allowance.

## Fix

Between its steps a scan keeps only its place: an entity or a small value, and how many datoms it has given from there. All else is behind a soft reference, so the collector takes it before the heap
runs out, and the scan opens again. The log's iterator does the same with what it has fetched ahead. A step holds its buffers while it waits for storage, so near values of over 64 KiB two steps run at a time, and the others wait.

`Entity.get` is a read like any other: it counts what it fetches and the entities that it lists.

## Tried and failed

By reading only. Counting an open iterator needs its end, and most that stop early are simply dropped. Refusing a new one beside those would fail ordinary programs, and evicting by a count would
make a few sorting scans that take turns sort again at every step.

## Cost

A scan whose buffers were taken fetches them again. One of all of VAET, or of AVET over large values alone, then passes over all that it has given. An entity with over 1.7 million reverse refs is `too-large`, as in a pull, and `datoms`
still gives them. Speed was not measured.

## Tests

`SmallHeapTest`, `ResumableTest` and `BuiltValuesTest.theEntitiesThatReferToOneCount`.
