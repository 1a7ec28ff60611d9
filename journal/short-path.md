# The short path of a claim

A whole claim's p99 was 10.4 ms where the yardstick's was 1.9. Half of the slowest reads had waited for a core, and two fifths of the peers' time was their compilers.
A prototype took 0.44 of that time. This entry is about the peer's part: what it asks, keeps and compiles.

## One busy peer

Without the hashes, each read of the newest basis calls while writes go on. A peer that calls again and again on a small database therefore follows the feed.
