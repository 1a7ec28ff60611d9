# C64: clients with a token that pipelined their requests were cut off

## Found by

A model that tested the fixes of the server.

## How it showed

Of 150 connections that each sent 400 small pulls, 75 were closed with no error, and the peer logged nothing.

## Cause

The fix of S1 bounded what connections hold, but each read of up to 64 KiB was still decoded whole. It then took about 400 KB, so 80 connections filled the limit.

## Fix

A connection decodes nothing while a request waits its turn, and keeps the rest as bytes. One read takes at most 16 KiB. A request that is decoded later keeps the time at which its bytes arrived. Closing a connection that has shown a token is logged as a warning.

## Cost

A large body takes four times as many reads. Speed was not measured. The limit stays, and by reckoning several hundred to a thousand connections that pipeline without pause still reach it.

## Tests

`PipeliningTest.manyClientsThatPipelineAtOnceAreAllAnswered`.
