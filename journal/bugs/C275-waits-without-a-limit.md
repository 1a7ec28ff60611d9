# C275: a lost callback could stop a peer's background work for good

## Found by

It was left over from [C137](C137-dead-network-thread.md), and a model that audited the documents listed it. It has not been seen on real processes.

## Cause

A full heap can lose a future's callback. Four waits outside any read had no limit: for storage to open, for the roll call of relays, for the log's end, and a subscription's wait for news.
The first also stopped the peer from looking for its relays.

The peer also logged while it held a monitor, in `Relays`, `Congestion`, `BlockingPool` and `Roster`. On Java 21 that can [deadlock](../java-21.md) with an application's logger.

## Fix

Each of those waits ends within 30 s, and is begun again. Those classes log after they have left the monitor.

## Cost

None measured. An idle subscription wakes every 30 s.

## Tests

`LostAnswerTest` loses the opening of storage, and failed before the fix. The other three waits and the deadlock rest on reading, and have no test.
A search of the peer's bytecode found the calls of a logger under the same class's monitor. It does not follow calls between classes.
