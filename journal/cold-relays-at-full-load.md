# Every relay cold, under the full load

## The problem

When every relay starts with nothing, no read should fail, and reads should be normal within 60 s. At half the load, [4 to 5% failed, for 150 s](bugs/C157-cold-relays.md).

**That aim is missed, and by this count relays of two cores cannot meet it.** What follows is the count, and three designs.

## The limit

`bin/bench run cold-relays --reads 12000 --facts 115000000` gives each of three relays two cores and 4,000 reads a second, which take 47% of them when all is warm.

**The relays are away for 3.7 to 4.6 s, and a read has 5.** Starting a JVM takes about 1.5 s of that, and most of the rest is presumably the deleting of their files. Every thread of the application is in a read by then, so up to 2,400 reads can only be answered from storage.
A peer with a fifth of a core does not open storage in that time.

The minute then has about 110 processor seconds for each relay. These are from its profiles, rounded.

| Needed | Processor seconds |
| --- | --- |
| Decoding and packing its third of the claims | 17 to 24 |
| Copying the rest, and 1.4 million parties | 10 |
| Compiling | 30 to 35 |
| The minute's reads, if all were hits in compiled code | 41 |
| Following the feed, and collecting | 10 |
| **All** | **108 to 120** |

So nothing is left for misses, or for code that is not yet compiled. A cold read cost about 750 µs, against 170, while its family costs 60 to 90 µs to load. **Loading first is therefore the least work.**

### Why indexers do not write packed families

That would save the first row alone. Copying two thirds of the 2.2 million families from other relays took 8 s, and the log since the snapshot would add more. Reads would still fail in the outage.
At full size it would be slower, since the link is the limit there: a fact takes 6.4 bytes in the runs' blocks, and 12 to 20 when packed.

## Three designs

The first two ran on a quiet machine of 32 cores, with several wipes in one run. That understates the later wipes' trouble, since peers had by then compiled their path to storage.

| A loading relay | The loader's share of its cores | Failed reads | Warm after |
| --- | --- | --- | --- |
| Serves every call. Peers [wait 3 s for a restart](experiments/cold-relays/wait-for-restart.patch) | 1 to 30%, by its rule | 39% | Over 75 s, or 103 s with the load ending at 75 |
| Lets 4 or 16 fetches of each kind run, and the rest wait. Peers do not count that wait | 25% | 42% | Over 100 s |
| **Lets one call a core run, and the rest wait. Peers also bear its slow pings** (kept) | Not run there | | |

The third ran once on a crowded machine, with one relay of two cores, 31 million facts, and 1,200 reads a second from 512 threads. 602 reads failed, all of them due in the first 2 s.
No peer left the relay once it was back. It was warm after 32 s, and reads were normal after 35. Loading had a third of the cores, and compiling another.

- **The guess was that a relay could serve by misses while it loaded.** It answered about a third of the load with all of its cores. A loader that gave way to late calls then never finished. The first run's peers were also still compiling, and had filled their cores.
- **Waiting for a restart lost,** because the outage is as long as a read's limit.
- **The guess was that limiting fetches would free the cores.** A list starts its fetches in a first attempt on the network thread, before any limit. That thread also answers pings and other relays. So peers found the relay silent every few seconds, and went to storage and back.
  Relays copied next to nothing from each other, most likely for the same reason, and so each decoded everything.
- **A peer that has opened storage follows the whole feed,** and did so for 30 s after its last use. It now stops 1 s after a relay is back. That was not timed alone.
- A relay says that it is filling only while it has loaded something in the last 3 s. So one that is cut off from storage still loses its peers, though reads in the first 2 s of that can time out.
- Afterwards the application has a backlog, which looks like overload. Relay and peer bear it for twice as long as the loading took.

The third design later ran on 32 quiet cores, at a4d3f46a. Each row is one run, with a clean audit.

| Reads a second | Failed | Normal after |
| --- | --- | --- |
| 12,000 | 274,460, or 16% | 112 s |
| 6,000 | 9,910, or 1.2% | 106 s |

## Loading is not several times cheaper

[`LoadCost`](experiments/relay-loading/LoadCost.java) loads 31 million facts on a crowded machine, at 550 ns each once it is compiled. A new relay takes 700.

| Part | Share |
| --- | --- |
| Decompressing blocks, half of it building tables | 18% |
| Decoding rows | 17% |
| Merging and copying them | 8% |
| Building layers; their headers | 13%; 8% |
| Compressing layers | 15% |
| The store | 9% |
| The network | 7% |

| Change | Gain |
| --- | --- |
| One decoder's arrays for a whole scan, and fewer loads of fields (kept) | 568 to 518 ns, in the second round of one run each. That is within this machine's noise. Decoding rows fell from 15% of the profile to 13 |
| `InlineSmallCode=1000`, with and without `FreqInlineSize=100` | None: 17.2 and 15.7 s, against 15.2 and 14.9. With `MaxInlineLevel=8` too, a relay under load compiled for 18 s in place of over 26. What that costs a warm relay was not measured |
| `SoftMaxHeapSize=600m`, so that fewer pages are touched | Half the kernel's time, and more compiling. None in all |

## What the 10 GB held

At full size the open claims should take under 6 GB. An open claim is older than the average one, and has about 950 facts. The 10 GB was the cache's limit.

By reading, the search of a large run kept every family that it met, and went on while one in 17 was recent. So it filled the cache with closed claims, and then had no room for the oldest open ones.
It now keeps such families only if the whole database would fit, and tells other relays which it passed over. A smaller cache is also quicker to save, read and copy. **This was tested in the simulation, and not timed at full size.**

## What a relay pays for storage

Two thirds of its fetches were for stamps, which it [now keeps](relay-lists.md). This is what was left, with a cache of 400 MB for 680 MB of families, 20 MB of copies and 2,000 reads a second. The store had one large run and some small ones.

| | |
| --- | --- |
| Claims that waited for storage once; twice | 7%; 0.04% |
| Messages, and blocks, for each trip | 1.1 and 1.3 |
| Fetching and decoding | 23% of the relay's time |
| Of that, decoding; system calls | A fifth; a tenth |

A claim's number comes from the relay's own copies, so a closed claim is one trip and little more than one block. The rest of the profile is flat, with no method much over a twentieth. Nothing was changed for it.

## What stands in the way

- Compiling is the largest cost that is not the work itself. Recorded profiles of a relay under load would be the next thing to try.
- A relay that is to come through this needs about four cores for 4,000 reads a second. That is by the count above, and was not run.
