# W256: an inquiry made the writer refuse a chain

## Found by

A model that read the fixes of writes. The test below reproduced it, and it was not run on real processes.

## How it showed

The writer had sent a key back. After a request with that key and `"attempt": -1`, a follower through another peer got a final `lookup` conflict.

## Cause

The writer took the inquiry's answer for the key's verdict, and stopped waiting for it.

## Fix

An inquiry neither adds a key to the writer's `Returns` nor takes one out. The peer already did likewise. It costs nothing.

## Tests

`OneOfferTest.anInquiryDoesNotMakeTheWriterForgetAKey` failed before the fix.
