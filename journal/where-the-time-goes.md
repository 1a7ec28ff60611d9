# Where the time goes at full size

## The question

The [whole store](five-billion.md) has been run with 42 peers, and the whole load with 400 million facts on 382 cores. Nobody has run both together.
One machine cannot: three copies of the store take about 470 GB, and 500 peers 375 GiB of memory.

- Do 500 peers hold 80,000 reads and 3,000 transactions a second on 5 billion facts and 220 cores, before and after the short path for claims?
- Do closed claims, which come from storage at this size, set the p99? If not, what do the slowest 1% wait for?
- What limits the import, and why does its rate halve?

The import needs only the store's machines, about 90 cores. Those of relays and peers are added once it has ended.
