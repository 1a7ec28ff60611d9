# C377: reads of different large claims ended peers and relays

## Found by

A model that tested the read path.

## How it showed

With the relay down, 48 clients that each pulled one number of claims of 7.5 MB ran a peer out of heap. With no fault, 200 ended a relay of 1 GiB and its peers.

## Cause

A fetch from the runs counted only blocks of 128 KiB or more, so many middling values passed uncounted. A relay guessed at their size from its latest fetches. A peer took in a reply of any size on each of its connections.

## Fix

Each takes a place in [the workroom](../counting-before-decoding.md), by its real size. The guess is deleted.

## Cost

While the room is full, a fetch of over 256 KiB starts again, after its wait.

## Tests

`RareLargeValuesTest.aCrowdOfFetchesCountsFamiliesOfManyMiddlingValues` fails if rows take no room. `large_claims_end_a_peer_with_no_relay.py` and `large_claims_end_a_relay_and_its_peers.py` showed the bug.
`every_read_at_once.py` guards the whole kind, but does not show this bug: the old code passed it three times, with many time-outs.
