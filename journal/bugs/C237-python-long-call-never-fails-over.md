# A long Python call never tried the sound peer

## Found by

A model that tested the clients and connectors.

## How it showed

With a timeout about as long as `retry_for`, a call on a frozen peer failed though the other was sound.

## Cause

The time for retries ran from the start of the call, so the first try used it all.

## Fix

It runs from the first failure, and every peer gets a try before it counts. A stream that has made progress now leaves the peer that failed it. Before, it left whichever the connection was using by then.

## Cost

A call that cannot succeed takes longer to fail: up to one timeout for each peer.

## Tests

`test_a_call_that_outlasts_retry_for_tries_every_peer`.
