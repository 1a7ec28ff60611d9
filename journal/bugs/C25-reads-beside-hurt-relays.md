# C25: reads at a known basis failed while only relays were hurt

## Found by

The project's own density and fault runs.

## How it showed

A relay's first pause failed 344 reads beside 25 peers: the relay that was left refused lists, and kept reads in its queue. A worklist timed out while storage was sound. A relay that was stopped logged internal errors.

## Cause

A peer left a relay that was silent, but waited for one that answered its polls and was slow with reads, or refused them. Only a read of entities was put to the next relay, and none to storage.
A stopping relay unmapped its file under reads in progress.

## Fix

Any call that has waited or been refused for 2 s is also put to the next relay, and after 3 s its read is also made from storage, one at a time for each. If either answers first the peer
turns to it, and its waiting reads follow. A read that has used part of its time asks sooner, down to 1 s. A sieve, which only saves work, is given up in time to do without. A read of a closed file is a miss.

A read of many calls that each take under a second can still run out of time, and so can any read whose own machine has no cores to spare. The run with 25 peers was not repeated.

## Tried and failed

Asking elsewhere during the pause after a refusal sent reads away from a relay that had recovered. The pause is now cut short, and only a fresh refusal counts.

## Cost

Such a read takes about 3 s. A peer whose relays are that slow follows the feed and reads storage for some seconds, with two thirds of its cache. Storage gets one more read at a time from
each peer, and more only from a peer that it has answered sooner than the relays. Speed was not measured.

## Tests

`DeadlineTest`: `aKnownBasisIsReadWhileOnlyTheRelaysAreSlow`, `aListIsReadWhicheverCallTheRelaysAreSlowWith`, `readsGoOnWhileEveryRelayRefusesThemAndReturnAfterwards` and
`aReadOfSeveralCallsDoesNotSpendAllItsTimeOnSlowOnes`.
