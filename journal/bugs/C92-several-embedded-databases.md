# C92: several embedded databases filled the heap

## Found by

The project's journal admitted it, and a model that read `NodeConfig` reproduced it.

## How it showed

Eight embedded databases in a heap of 416 MiB ran it out before they held 800,000 small entities between them.

## Cause

Each sized its writer's current values and unindexed facts from a quarter of the whole heap, and those do not shrink as caches do.

## Fix

The first database that is open has a quarter as before, the second a twelfth, the third a twenty-fourth, and so on, down to 16 MiB. The same eight then took two million entities.
A database that is given a `NodeConfig` takes no share. Each still needs 16 MiB and a few more, so dozens do not fit a small heap.

## Cost

A later database keeps fewer current values, is indexed sooner, and refuses a burst of writes as `overloaded` sooner. Speed was not measured.

## Tests

`SmallHeapTest.severalDatabasesShareIt`.
