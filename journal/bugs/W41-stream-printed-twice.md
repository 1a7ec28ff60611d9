# A command printed part of a stream twice

## Found by

A model that tested the clients.

## How it showed

In a rolling restart, 60,000 rows came out as over 70,000, with exit 0.

## Cause

After one peer gave no reply, a stream that broke off on the next was taken for a refusal, and a third peer's whole answer followed.

## Fix

Once the printer has begun, every failure ends the call.

## Cost

None.

## Tests

`ClientTest.aStreamThatHasBegunIsNotStartedAgainOnAnotherPeer`; the check `stream_printed_twice`.
