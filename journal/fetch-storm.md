# The fetch storm

## The problem

In Datomic's shape, every peer moves to a new root at once and finds its cached segments replaced. The same happens, worse, when all peers
restart. The aim is storage reads within 1.2 times those of a frozen root, and first answers within 15 s of starting 500 peers.
The first benchmark reported **3.7 times**, and no cold start had been counted.

## Method

`bin/bench storm` puts the standard load's transactions through the real rules and run writer, with the full 500,000 open claims, 2 million parties
and 156 to 175 million facts. It then replays the last seven minutes, at 3,000 tx/s, to peers with real caches that make 160 of the standard reads a
second. Every answer is checked, histories by their counts only. Time is simulated, tasks run on their caller's thread and storage is in memory, so counts
do not depend on the machine. A *request* is for a range of one segment. A *message* carries a fetch's requests to one of 28 nodes. A *round* is a fetch that a read waits for.

It leaves out waits, queues and hedges, merges take no time, and the store has a thirtieth of the full past. The tables here are single runs of whole-claim and history
reads, with a fan-in of six, on the engines of commits `43babf4` to `54f80e8`. [Performance](figures-0.4.0.md#the-fetch-storm) has today's, with Datalog.

## The 3.7 times was the benchmark's fault

The old store had 20,000 open claims and the full rate of writes, and its frozen peer held 144 s of novelty. That was half of the store, with most open
claims in it whole. So the frozen peer had a second cache, many times the size of the first. A real peer can hold about a minute, in which a few percent of open claims are born.

| Requests, against a root frozen at the start of the minute | Second after a flush | Between flushes | Second after a merge of 216 flushes |
| --- | --- | --- | --- |
| Cached families outlive a root | 1.07 | 1.04 | 0.66 |
| Only blocks do | 1.56 | 1.43 | 0.96 |

The merge *lowers* requests, because it leaves a claim in fewer runs. That flatters a peer which adopts it, so the benchmark now also freezes a root just after
the merge, when runs are fewest. The merge does cost rounds: reads with two or more went from 25% to 38%, probably as the blocks of claim numbers were replaced.

Scaling everything down does not mend a small store. At a fiftieth of the claims, rates and caches, 21% of claim reads were hits, against 39% at full scale.

## The real bottleneck

New roots are a small matter beside the ordinary misses. Even a warm peer answers only 40% of whole claims from memory, and it is slow to get warm.

| Seconds since the start | Messages/s | Claims with 2 or more rounds | Requests/s: families | Parties | Transactions | Numbers | Dates |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 15 | 568 | 68% | 439 | 226 | 177 | 78 | 22 |
| 45 to 60 | 344 | 52% | 313 | 136 | 123 | 35 | 21 |
| 300 to 360 | 259 | 26% | 416 | 34 | 107 | 7 | 21 |

A family's requests share a message or two. Each party is a message of its own and a round after the family's, and a peer met its 2 million parties one small
block at a time. For 500 peers the first row is 10,000 messages a second on each storage node, where the design had counted on 800.

## Remedies

| | Messages/s, 0 to 15 s | 45 to 60 s | 300 to 360 s | 2 or more rounds, the same three | KB/s, 0 to 15 s |
| --- | --- | --- | --- | --- | --- |
| None: 128 MiB of families, 64 of blocks | 568 | 344 | 259 | 68%, 52%, 26% | 1,316 |
| Hold 12 s more of novelty | 544 | 344 | 241 | 67%, 51%, 24% | 1,277 |
| 64 MiB of families, 128 of blocks | 568 | 345 | 267 | 68%, 52%, 23% | 1,316 |
| Always read around | 422 | 198 | 231 | 54%, 19%, 14% | 3,401 |
| Read around while there is room | 423 | 199 | 234 | 54%, 20%, 16% | 3,386 |
| **The same, with 96 and 96 MiB** | **423** | **199** | **226** | **54%, 20%, 10%** | 3,386 |

Holding more novelty is what the frozen peer does, and 30 MB of it buys 7% at best. More room for blocks buys nothing, because the cache was slow to fill, not full.

### Reading around

A miss on a unique value, or on a family among small ones, now asks for 16 KB of the blocks that follow. It does so only while the block cache has room, so the waste is at
most one cacheful, and a writer that looks up random keys soon stops. In 96 MiB the parties then stay: their requests fall from 34 a second to 1. The price is 2.6 times the bytes
in the first seconds, which for 500 peers is 60 MB/s a storage node, and one hit in forty lost to the smaller family cache.

Most of the last 10% were probably reads by date, which fetched the date and then the family. Those two now go out together. [A cache shared by the machine](shared-cache.md) takes away
two thirds of what is left in the first minute, and more later.

## Before the first answer

A starting peer needed 27 messages and 550 KB, mostly its runs' manifests, besides up to 4 s of the feed. Had it loaded its filters of unique values first, as the writer does, that
would be 223 messages and 46 MB, or 23 GB for 500 peers, and its next minute would have been no cheaper. So filters stay lazy. The first answer is not the hard part of a cold start. The minute after it is.

## Still open

- With the benchmark's second frozen root, a fan-in of four and the Datalog reads, a minute of flushes costs 1.13 times the requests and 1.21 times the messages.
  Small runs lie on any node, so each that holds a claim is likely to be one more message. Holding more novelty and a lower fan-in each cut messages by 7%, but neither was measured against a frozen root.
- A large merge still sends up the share of reads with two rounds, now from 4% to 29%, and it is 15% over the next 54 s. A peer could fetch the blocks of
  claim numbers in a merged run before it adopts the root, since it never has to hurry. That was not tried.
- The replay has no relay, so it does not count what peers ask of one.
