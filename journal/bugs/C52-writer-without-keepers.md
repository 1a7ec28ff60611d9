# C52: a writer that was cut off from the keepers kept its lease, and writes stopped

## Found by

A model that tested the core.

## How it showed

The writer adopted no more roots. From its limit on unindexed facts no write was saved, beside a sound standby.

## Cause

Failures to open a root were dropped, and the lease depends on the log members alone.

## Fix

A writer that has opened no root for five seconds asks its standbys how far theirs reach. If one is ahead, and still is five seconds later, the writer steps down. If none is, it goes on, since it could not start again.

## Cost

A new call, `tx.indexed`, between transactors. Writes that need cold entities fail until a new root has shown the fault. `/health` does not report it.

## Tests

`TakeOverTest.aWriterThatAloneCannotReadSegmentsMakesWay`. The check `writer_without_keepers`.
