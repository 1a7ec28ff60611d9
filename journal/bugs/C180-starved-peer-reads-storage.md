# C180: a starved peer reads storage although a relay is healthy
Status: open.

In `StarvedPeerTest`, a peer runs for 0.5 ms between pauses of 1.1 s. One relay is killed, and the peer reads storage although the other is healthy.
The likely cause is that its waits for relays include the time in which it did not run.

A [trial](../starved-peers.md) passed this case, but did worse when a relay was paused, so it was not kept.
