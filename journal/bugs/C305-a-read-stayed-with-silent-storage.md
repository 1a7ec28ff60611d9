# C305: a read that had turned to storage stayed there, although a relay could answer

## Found by

A model that read the fix of C221.

## How it showed

In the simulation, a peer could not reach the keepers, and its only relay was cold, silent or failing. The relay was then restarted. All 100 reads of the second before and the second after timed out.

## Causes

- Once `HedgedRead` had given up on the relays, it read storage on its own thread until the deadline. A cold relay's first refusal was enough for that.
- The loop that probes relays also opened the runs, and waited up to 30 s for them. So a peer that could not read storage did not notice a relay's return.

With only the first mended, all 100 still failed.

## Fix

Storage is read by another task. Every 200 ms that it gives no answer, the read tries the relays again, if the peer has one and the budget of retries allows it. If a relay only lacked room, that also goes on after a passing failure of storage.
A read whose peer has no relay waits for one with no timer. At first it looked every 200 ms, but [the trace of C161](../admitted-reads.md#failing-and-cold-relays) showed what a waking can cost.
The loop waits 100 ms at a time for the runs.

## Cost

Each fetch without a relay takes a virtual thread and two hand-offs.

## Test

`SoundSourceTest.readsThatWaitForSilentStorageGoBackToARelayThatRecovers` failed in all three cases before the fix.
