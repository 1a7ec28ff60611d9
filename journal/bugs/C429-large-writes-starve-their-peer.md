# C429: a large write that found no room starved its peer's small writes

## Found by

A model that tested the new [admission](../admission.md). No release had it.

## How it showed

Eight clients kept sending slow batches of 4 MB, of which the writer could hold three. Small writes on their peer waited up to 13 s, and those on another peer 0.1 s.

## Cause

The writer refused a request that did not fit with the text which means that any write would be refused. So the peer shrank its window, and the slow batches held what was left.

## Fix

A request of over 64 KiB that does not fit gets a text of its own, and starts no overload. The small writes then waited 0.2 s at most.

## Cost

A peer does not hold back such requests, so each one that is refused crosses the network, as in 0.7.0.

## Tests

`BackPressureTest.aWriterWithNoRoomForALargeRequestDoesNotSayThatItIsBehind` and `large_writes_starve_their_peer.py`.
