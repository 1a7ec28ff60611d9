# C180: a starved peer reads storage although a relay is healthy

## Cause

Its waits for a relay included the time in which it did not run itself. So pings were overdue after 10 ms, the other relays missed the roll call, and the relay seemed to hold back its news.

## Fix

`PauseDetector` adds up how late the peer's last few timers were, and each of those waits is that much longer. A relay's own word that it is behind counts as before.
A hedge that beats a relay with a queue no longer moves the whole peer. [Starved peers](../starved-peers.md) has the figures, and a remedy that failed.

## Cost

A starved peer goes round a paused relay later: by 0.2 s if its timers run 25 ms late. After a single pause of its own, a peer is slower by up to that pause, and that halves each second.

## Tests

`StarvedPeerTest`, and `RelayLossTest.aReadThatWaitsInAQueueMovesNoPeerToAnotherQueue`.
