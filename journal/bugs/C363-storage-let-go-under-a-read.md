# C363: a peer let go of storage while a read waited for it

## Found by

The simulation's seed 902376, at 43e181101. It was the only one to fail before that sweep was stopped, after about ten minutes.

## How it showed

A scan at a known basis timed out after 5 s, while only a transactor and an indexer were cut off. No answer was wrong.

## Cause

A peer opens storage and the whole feed for scans, and when it has no relay. It lets them go once they are unused: after 30 s, or after 1 s if a relay has come back.
Only the start of a read counted as a use. This read waited for over a second, since the peer's novelty was full and the next root was late. The peer stopped its feed meanwhile, so the read waited for a position that could never come.

By reading, the same befell a read that waited over a second for storage to open. That may be some of [C161](C161-reads-while-relays-fail.md)'s time-outs, which was not measured.

## Fix

Storage is in use for as long as any read waits for it to open or to catch up.

## Tests

`RelayLossTest.aPeerThatIsBackWithItsRelayKeepsStorageOpenForAReadThatWaitsForIt`. Its first form passed without the fix, since a stopped feed still applies the read of the log that it has begun. It now needs a second one.
