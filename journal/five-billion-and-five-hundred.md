# 5 billion facts and 500 peers

## The question

**Do 500 peers hold 80,000 reads and 3,000 transactions a second for 30 minutes, on 5 billion facts and at most 220 cores, where closed claims come from storage? If the p99 is missed, what did the slowest hundredth wait for?**

On this store [the load did not hold](where-the-time-goes.md): the relays and their links gave out. After the relays' lists were changed, [it held on 400 million facts](five-hundred-peers.md), for five minutes.
A read of the full store is twice as large, and a relay can hold only a tenth of its closed claims. So the smaller run does not answer for it.

One machine cannot answer this. Three copies of the store take about 470 GB, and 500 peers about 250 GiB of memory. Nor can a smaller cluster, since the p99 of all is set by the slowest of many machines.

One machine holds the steady load. It does not yet hold all the targets for cold relays, cold peers, a slow relay and overload. So the question is about the steady load alone.

The import is timed too. Its aims are 60 minutes, and a last fifth at 0.8 of the rate of the first. The writer now counts what each slice waits for, which should name its limit.
It needs only the store's machines, 90 cores. Those of relays and peers are added as it ends.
