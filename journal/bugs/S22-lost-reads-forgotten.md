# S22: the read log forgot its lost reads at a restart

## Found by

A model that read the read log.

## How it showed

A peer that could not write its log was restarted. The log then had no row for the reads that it lacked, and looked whole.

## Cause

The count was only in memory until its row could be written.

## Fix

The count is also in the name of an empty file, which a full disk still lets a peer rename. The next start takes it from there.

## Cost

One more file in the folder. A disk that refuses even a rename still loses the count, and a crash just after the row is written repeats it.

## Tests

`ReadLogTest.readsThatWereLostAreCountedOnceAcrossRestarts`.
