# C436: settings of a directory that were made at once were lost

## Found by

A model that read the fixes of storage. The fixer reproduced it with threads.

## How it showed

Of 16 marks that nodes were retired, some were missing.

## Cause

`ClusterDir.set` read the file and replaced it under no lock.

## Fix

It locks `settings.lock`.

## Cost

One more file in the directory.

## Tests

`ClusterDirTest`. Two processes were not tried.
