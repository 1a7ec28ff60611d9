# Two slow downloads of exports blocked all others

## Found by

A model that read the fixes of the guards.

## How it showed

While two exports of over 1 MiB were being sent, every export on that peer was `overloaded`. The fix of C22 had caused it.

## Cause

An unsent export kept one of two places, whatever its size.

## Fix

Unsent exports count by their bytes, up to 68 MiB, and there is room beyond that to make one more. So a small export always has room, and a large one is refused only when those bytes are taken.

## Cost

Exports can hold 102 MiB in place of 68. Not measured.

## Tests

`LongReplyTest.slowDownloadsTakeOnlyTheirOwnBytesAndStopNoSmallExport`.
