# C25: reads at a known basis fail while only relays are hurt
Status: open

## Found by

The project's own density and fault runs.

## How it showed

A relay's first pause failed 344 reads beside 25 peers, and a worklist timed out while storage was sound. A relay that was stopped logged internal errors.

## Cause

A peer leaves a relay that is silent, but waits for one that answers its polls and is slow with reads. A stopping relay unmapped its file under reads in
progress.

## Fix

Only the last: a read of a closed file is now a miss.
Left: all the rest, which was not attempted. A read that is close to its deadline could try the next source, but the design avoids that so as not to double the
load on relays that are overloaded.

## Cost

None.

## Tests

`DeadlineTest.aKnownBasisIsReadWhileOnlyTheRelaysAreSlow`, which is expected to fail.
