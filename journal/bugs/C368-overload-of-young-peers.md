# C368: overloaded peers answered less than their best rate, and late

**It is open.** The rate is mended, but a fifth to a third of the answers still take over 50 ms.

## Found by

A model that measured what limits reads.

## How it showed

At twice their best rate, young peers answered 70 to 76% of it, and under a quarter of the answers came within 50 ms. Starved peers turned to storage while their relays were idle.

## Cause and fix

A full pool of threads hid the surge, the limits fell too far on full cores, refusals unwound many frames, and a read's time in the peer's queue counted against its relay. [One judge of overload](../one-judge-of-overload.md) has the changes and the failed tries.

## Cost

Over 48 threads that start to loop, and wait over 20 ms for each fetch, may see refusals after 2 s even at a rate that the peer once kept up with. A new peer bears a true overload for up to a minute. Each read adds to one more counter.

## Tests

In `PeerOverloadTest`, `aSurgeThatTheApplicationsThreadsHideIsShedWithinThreeSeconds`, `aPeerThatRefusesStillAnswersMostOfWhatItCould` and `readsThatHaveLongQueuedInThePeerOpenNoStorage` failed before.
`overload_of_young_peers.py` now judges the waits too, and is expected to fail for them.
