# C20: `member replace`, run again, started a second heir

## Found by

A model that tested storage.

## How it showed

The second run started storage-5 and named it as the heir, though storage-4 had the duties.

## Cause

Each run took the next free name.

## Fix

The heir is recorded in `settings.properties` before it starts. A later run goes on with it, and takes another only if told to while the first has no duties.

## Cost

None.

## Tests

`CommandsTest.replacesALostStorageNode`. The check `replace_run_again`.
