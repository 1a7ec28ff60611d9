# C378: reads of different large claims ran an application's heap out

## Found by

A model that tested the read path.

## How it showed

In a heap of 416 MiB, 200 threads that each pulled one number of claims of 3.5 MB got hundreds of `OutOfMemoryError`s.

## Cause

Any number of threads could unpack a reply at once. They then queued at the lock that counts histories, each with its own still uncounted.

## Fix

A reply is unpacked in [the workroom](../counting-before-decoding.md), and histories are counted without a lock. The first change alone did not help.

## Cost

The heads of a reply's layers are read twice.

## Tests

`large_claims_fill_a_java_heap.py`.
