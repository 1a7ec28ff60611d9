# C63: eight clients that worked through modest streams shut out the rest

## Found by

A model that tested the fixes of the server.

## How it showed

Of 16 clients that each spent 5 ms on a row of a 1 MB stream, 8 were refused as `overloaded`.

## Cause

The fix of C42 set the send buffer to 128 KiB. The system no longer took such a stream at once, so it kept its place until the client had read nearly all of it.

## Fix

The system sizes the buffer again. A write that waits is tried again each second, whether or not the socket is called writable, so a slow reader's progress still shows. This also lifts the bound that C42's fix put on one connection's rate.

## Cost

One attempt a second for each connection whose reply is waiting, through Netty's `forceFlush`, which belongs to its NIO transport. Speed was not measured. A stream larger than the buffers still keeps its place while it is read.

## Tests

`StreamTest.aStreamThatTheSystemCanBufferFreesItsPlaceBeforeItIsRead`, and for C42 `StreamTest.aSlowReaderThatNeverPausesIsNotCutOff`.
