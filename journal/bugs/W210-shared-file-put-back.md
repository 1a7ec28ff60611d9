# W210: a relay whose shared file was put back gave old facts as of a new t

## Found by

A model that tested the read path.

## How it showed

The relay's file was copied, a claim was closed, and the copy was written back in place. A pull as of the closing transaction then said `open`.

## Cause

An old bucket and its pages have sound checksums. The relay wrote a new header over them, and a peer takes every record as complete up to any header that it has read.

## Fix

- The relay keeps the checksum of the header and of each bucket in its own memory. It never publishes over a header that is not its last, and never builds on a bucket that is not. Either makes it start afresh.
- It also checks 4,096 buckets every 200 ms, since peers read many that it never does.
- A peer reads the header again after it has copied a record, and drops the copy if the header has gone back. Without that, a peer that remembered the newer header was wrong until the relay had noticed.

## Limit

A copy of the file is written from its start, so its header arrives before any old bucket. Whoever splices old buckets in behind the current header is found only by the relay's round,
which takes a second for each gigabyte of the file. Such a writer could as well forge the checksums. A tree of versions from the header to each bucket would close the gap, at two more reads of the file for each claim. It was not built.

## Cost

One more read of the file, of 2 KB, for each history that a peer copies. Four bytes of the relay's heap for each bucket. The file's format is unchanged.

## Tests

`SharedFileTest.aFileThatIsPutBackGivesNoOldAnswer` and `aRelayFindsOldBucketsBehindItsOwnHeader`. Both gave an old reserve before the fix.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
