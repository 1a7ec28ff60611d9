# Cheaper histories, dates and lists in a relay

## The problem

Lists and histories are a seventh of the reads, and were most of what a relay does besides sockets and the feed. The aim was 0.6 of the relay's time for a read.

Shares are of one relay's processor time, from async-profiler, under `bin/bench run` with 12 million facts, 1,000 tx/s and 1,500 reads/s. The machine was crowded, so a share moves by a fifth between runs.

| Part | Before, % | After, % | By |
| --- | --- | --- | --- |
| A date's transaction | 1.6, and 3.5 in a run with no writes | Under 0.5 | Stamps in memory |
| A history's stamps | 2.3 | Under 0.5 | The same |
| A history's rows, and writing them | 4.1 | 1.7 | `Timeline` |
| The other holders of its number | 1.0 | 2.0 | Unchanged. It is one look-up in the runs |
| Datalog | 17.6 | | See below |

## Stamps

The ring of stamps held what the relay had followed or been asked for. A claim's transactions mostly came before the relay started, so a first history decoded a block of the runs for each, and so did a date.

It now holds the latest 16 million with none left out, in pages of 4,096. A warm relay fills it backwards from the runs, on a quarter of a core. A date is then a binary search.
That covers all of a store of 350 million facts. **At 5 billion it covers about the life of an average open claim,** and older stamps cost what they did. [It later came to hold them all](long-lists.md#every-stamp).

## Rows or layers

The plan was to send a history as the family's layers and its stamps, and have the peer build it. [Both were timed](experiments/history-designs/HistoryDesigns.java) on 3,000 open claims, without the stamps, which are the same in both.

| Seven turns, µs | Relay | Peer | Bytes |
| --- | --- | --- | --- |
| Layers | 16 to 23 | 31 to 42 | 3,460 |
| **Rows, copied out of the layers** (kept) | 27 to 33 | 10 to 17 | 3,953 |

**The guess was that layers would spare the relay nearly all of it.** But it has to unpack and walk them anyway, to learn which stamps to send. So layers save the relay 9 µs, and cost the peer 24, where time is scarcer.
A peer that holds the claim would save the unpacking and the bytes, which is the case in a fifth to two fifths of reads. With rows a peer compiles one loop, a page sends only its rows, and a claim whose components have moved needs no engine in the peer.

`Timeline` serves a whole that has only grown, whose history is just its family's datoms by time. It makes no object for a row. Any other whole takes the general walk, in the relay too.

## A giant's page or diff (C348)

The history of an entity with 200,000 revisions was streamed whole for its first 20 rows, or for a diff of ten transactions. The runs can seek by entity, attribute and t.
So a giant is now read one attribute at a time, from the first transaction that matters, and each is left at the last. Lists of components are still read whole, since they decide who belongs.
With 200,000 revisions, a first page fell from 236 to 407 ms to 12, and the diff from about 300 to 11. That is one run, on a crowded machine.

## Lists

A worklist reads the number of 125 claims to show 20. The rest of its profile is flat: no part of the engine has over 3% of the relay.

| Change | Share before, % | After |
| --- | --- | --- |
| Each layer's header says which attributes the first member has there, so only those bytes are copied. And the store is one mapping of huge pages | 4.5 | 2.3. The two were not timed apart |
| What to fetch early is worked out only if something is fetched | 1.1 | None |
| A list that is in memory is counted, and not estimated | 1.7 | Not timed |

Not built: keeping each claim's present values beside its header, which would save one more miss of the cache for each row, and cost every write.

## Following the feed

Two fifths of adding a transaction was zstd, because a layer was compressed again each time that it grew by a quarter. [A program](experiments/layer-merges/Replay.java) replayed the lives of 2,000 claims, with [each rule](experiments/layer-merges/modes.patch).

| A compressed layer | A write, µs | A claim's bytes | Its layers |
| --- | --- | --- | --- |
| Merges with one of a quarter its size (before) | 17.5, 18.5, 18.9 | 4,316 | 1.90 |
| Is made only once it is full | 13.8, 14.7, 15.6 | 4,669 | 1.90 |
| Merges with one of half its size | 15.3, 16.4, 16.4 | 4,380 | 1.96 |
| **Merges with one as large** (kept) | 12.4, 12.9, 13.8 | 4,584 | 1.99 |

## In all

`bin/bench run full` ran three times in turn on a quiet machine of 32 cores, with 2f0ff918 and 12cfd13c. The latter has the peers' short path too. It lacks the last rule above, and the slice and the seldom collections of [the relay's threads](relay-loops.md).

| | 2f0ff918 | 12cfd13c |
| --- | --- | --- |
| A relay's µs for a read | 323, 282, 303 | 234, 219, 260 |
| KB for a read | 4.2 | 4.0 |

**That is 0.78, and the aim of 0.6 is missed.** Peers now call for four reads in five, where they called for three. With 600 tx/s and 2,500 reads/s, this was left:

| Part | % |
| --- | --- |
| Sockets, TLS and Netty, and the feed's and storage's replies | 36 |
| Datalog | 27 |
| Compiling, 100 s into the load | 9 |
| Answering claims | 8 |
| Adding transactions | 6, and about three times that at the full load's mix |
| Histories | 5 |
| Collecting | 3 |
