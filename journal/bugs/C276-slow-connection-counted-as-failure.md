# C276: a poll that timed out while connecting sent its peer to storage

## Found by

A model that worked on [starved peers](../starved-peers.md), by reading.

## Cause

A call that times out before its connection is open fails as `unavailable`. The peer took that for a relay's failure, gave the others half a second, and turned to storage.
Silence is borne for 2 s, and for longer on a starved peer.

## Fix

A poll that fails so after over half a second, and was not refused, counts as silence.

## Cost

A peer whose relays' machines have all vanished turns to storage up to a second later.

## Test

`RelayLossTest.aConnectionThatIsSlowToOpenCountsAsSilence`, which failed before the fix. Its relays give that failure after 900 ms, since the simulation has no handshakes.
