# Transactors kept deposing each other, and a quiet writer without keepers stayed

## Found by

A model that tested cuts and large input.

## How it showed

With the link between their zones down and the third zone 200 ms away, there were 20 takeovers in 45 s. A writer that was cut off from every keeper stayed for as long as nothing committed.

## Cause

A standby ended a lease once the log had been idle for 750 ms, even if the holder had only just won it. And a writer made way only for a standby with a newer root, of which a quiet database has none.

## Fix

A new writer says that it is busy while it gets ready, for up to 20 s. A standby that cannot ask it waits 5 s, and up to 20 s if takeovers follow one another. `KeeperWatch` calls the keepers every 5 s, and the writer makes way after three failures if a standby reaches one.

## Cost

A new writer that no peer reaches is replaced that much later. A new call, `tx.reachesKeepers`.

## Tests

`FailureDetectorTest.aSuccessorThatCannotBeAskedHasTimeToBegin`; `TakeOverTest.aWriterThatReachesNoKeeperIsReplacedThoughNothingCommits`.
