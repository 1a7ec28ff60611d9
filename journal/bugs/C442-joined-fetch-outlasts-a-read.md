# C442: a read waited for a younger read's fetch, and timed out

## Found by

The simulation, in seed 5144, for a model that was changing the writer. No release had it: the fix of C379 brought it.

## How it showed

A read timed out while its relay was cut off from storage, though the peer could reach storage itself.

## Cause

A read gives the relays three fifths of its time. One that had used that share for a claim's number joined another read's fetch of the claim, which gave the relay a whole share again.

## Fix

A read waits for another's fetch only until three fifths of its own limit have passed. After that it fetches alone.

## Cost

A crowd whose fetch takes longer than that share is no longer one fetch.

## Test

`CrowdTest.aReadThatIsNearItsLimitDoesNotWaitForAYoungerOne`, which times out without the fix. Seed 5144 passes.
