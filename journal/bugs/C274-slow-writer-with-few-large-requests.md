# A slow writer was not replaced while under 16 requests waited

## Found by

A model that read what the journal admits.

## How it showed

On the detector alone: four requests of a megabyte that always waited 4 s for the log did not count. It was not shown on real processes.

## Cause

Only requests were counted.

## Fix

The writer is also behind if, on average, at least one request and a megabyte wait for the log, and it serves under 8 MiB a second. Requests that are slow to prepare still do not count, since they would be on any writer.

## Cost

Two more counters for each answer.

## Tests

`SlowWriterDetectorTest`, whose first test failed before the fix.
