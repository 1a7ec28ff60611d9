# The new read path on about 70 cores

## The question

One idle machine [answers all of 75 peers' reads](shared-file-kept.md), though not within 5 ms. It cannot show three things that the full size depends on:

- Does a relay of 8 cores serve its share, about 83 peers, when each message crosses a real link? On one machine it has two cores and 25 peers.
- What does a real round trip add to the p99, beside the yardstick on the same machines?
- Do peers keep up at the full size's density, a fifth of a core each, when their machine also pays for the network?

The smallest cluster that answers them has two relays apart from 100 peers.
