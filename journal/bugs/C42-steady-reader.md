# C42: a slow, steady reader was cut off

## Found by

A model that tested the clients.

## How it showed

A client that read 100 rows a second lost its connection after what the sockets held, on every try.

## Cause

Linux calls a socket writable only once about a third of its send buffer is free, and the buffer grew to 4 MB. So 30 s passed with no sign of progress.

## Fix

The send buffer is fixed at 128 KiB, which Linux doubles.

## Cost

One connection carries at most about 256 KiB for each round trip, or 5 MB/s at 50 ms. That is reckoned, not measured. A reader slower than some kilobytes a second still looks stopped, and the manual gives the least rate.

## Tests

`StreamTest.aSlowReaderThatNeverPausesIsNotCutOff`. The check `steady_reader`.
