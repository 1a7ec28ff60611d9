# W9: a relay served a damaged file as truth

## Found by

A model that tested the read path.

## How it showed

After the relay's file was truncated, a total as of t was null, and a peer's thread spun for ever.

## Cause

Peers check what they copy, but the relay read its own pages and buckets back unchecked. Zeros decode as an empty layer, and a damaged bucket was sealed afresh.

## Fix

The relay keeps a checksum of each page in private memory, and checks each page and bucket that it reads. Damage is a miss. On damage, or when the file has
shrunk, it stops following, drops the file and opens the database again with a new one.

## Tried and failed

The seals of layers were not used, since a read of one entity would then copy the whole layer. Catching the fault of a truncated mapping is not relied on, since
the JVM delivers it late.

## Cost

Four bytes of private memory for each page of 512, and a checksum for each page that the relay reads or writes. Speed was not measured.

## Tests

`PagesTest.aFileThatWasEmptiedGivesNothingAndIsKnownToBeDamaged`. The fresh start is shown only by the check emptied_cache_file.
