# C32: making an attribute unique stopped all writes for minutes

## Found by

A model that tested disks.

## How it showed

With `db/unique` added right after `db/index` on 300,000 values under load, no write was saved for two minutes.

## Cause

Until the indexer has rewritten them, old runs have no AVET for the attribute, and each look-up of one value scans them. The serial stage made thousands of those look-ups.

## Fix

The writer knows which indexes are still being built. It finds all of a transaction's values of such an attribute in one pass, and checks a new constraint against what came since its rehearsal in one pass too. With over a million values, `db/unique` is `overloaded` until the index is there.

## Cost

An admin may have to send `db/unique` again. Those passes held up all writes for 6 to 13 s in [a record](../record-53c627b0.md). After a change of the schema every transaction in flight is judged again in the serial stage, and each made its own.

## The second fix

The writer now keeps an `InterimIndex` until the runs have theirs: for each value's hash, all who may hold it. One pass fills it before the change takes its turn, and the appender adds what comes.
The serial stage checks only the hashes that several entities have had. A successor fills its own at the first write of the attribute.

Seeding the filter of seen values was passed over, by arithmetic: one new value in a thousand would still cost a pass.

With 300,000 values and 16 clients that write the attribute, [`stalls.py unique`](../experiments/serial-stage/stalls.py) had a slowest write of 2.83 s before and 0.09 s after, in one run each on five cores.
It takes up to 44 bytes a value. An attribute that outgrows it is [C177](C177-large-new-unique.md). A function that looks a value up still reads the runs.

## Tests

`NewUniqueTest`. The check `new_unique_stalls_writes`.
