# Ten times the size

This is arithmetic from the [sizing](../docs/operating/deployment.md#sizing), for 50 billion facts and 5,000 peers, with the same 3,000 transactions a second and 160 reads a
second on each peer. It has not been run.

| Part | Grows to | Because |
| --- | --- | --- |
| Runs | 15 to 25, much as at 5 billion | Runs are merged until they have 12.8 billion facts |
| A transactor's memory | 40 GiB, with the same heap | Its filters of unique values take about 19 GB of the page cache. With less, some probes wait for its disk |
| Segments | 4.6 TB in three copies, and about 1,000 cores | Ten times the bytes, and ten times the relays, which miss more often |
| Machines of peers | 300 of 8 cores | Half a core a peer |
| The feed | 300 MB/s to the relays | So they follow one another, three deep. Each level adds a round trip before a write can be read |
| The log | No larger | It follows the rate of writes |
| The import | 17 hours or more | One writer takes it all |

What breaks first, in this order:

1. **Lists.** A relay's table of open claims takes 8 bytes a family, and outgrows its share of a 6 GiB heap, 280 MiB, near 15 billion facts. Past dates then cost more reads of storage.
2. **A scanning peer's manifests**, which list every run's segments and families, within a heap of 416 MiB.
3. **The log group's reads.** Each peer asks it how far the log has got every second, so 5,000 times a second.
