# C34: after a pause, a peer stayed away from its relay

## Found by

A model that tested disks and pauses.

## How it showed

A machine stood still for 30 s, and its peer then read through another relay for minutes.

## Cause

A relay that fails a read rests for four to eight times that read's wait, which included the peer's own pause and had no cap.

## Fix

The first rest is 3 to 6 s at most. Only a relay that fails again within two minutes rests longer, and for 82 s at most.

## Cost

A peer goes back once, early, to a relay that cannot reach storage.

## Tests

`DeadlineTest.aPeerIsSoonBackWithItsRelayAfterBothStoodStill`, and the check paused_peer_shuns_relay.
