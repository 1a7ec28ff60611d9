# C181: unlisted peers leave their zone for a short queue
Status: open.

A peer that the cluster file does not list has no zone, so only the round trip keeps it near.
In `LoadBalancerTest`, a queue of 4 ms at one zone's relays drives all 40 of its peers to the other zone in two minutes.

No fix was tried. [Starved peers](../starved-peers.md) has two ideas.
