# Which runs to merge

## The problem

At 67,500 facts/s a flush every three seconds makes 25,000 runs of the first 5 billion facts. Every
run costs each peer a manifest, and a filter probe for each cold look-up. Every merge costs a rewrite,
and sends readers to new segments. Only neighbours in time can merge, since a run is a stretch of t.
Flushes also vary by a factor of a million between a quiet night and an import.

## The policy

`Tiering` is a pure function of sizes, used for runs (in datoms) and for the sealed log (in bytes).

- Tier 0 is everything under 500,000 datoms, and each tier above is `fanIn` times larger. The oldest
  pieces of a tier are merged when there are `fanIn` of them.
- A piece counts in the highest tier of itself and everything newer. Without that, small runs just
  before a burst would sit between larger ones for ever, never having enough like neighbours.
- A run of 200 million datoms is final, and a merge stops taking runs once it reaches that, so none
  reaches 400 million. Such runs were later [merged on](growth.md).
- Sizes are datoms, not bytes. Merging compresses, so in bytes a full tier could merge and still land
  in the same tier.

## Fan-in

`TieringModel`, in the indexer's test sources, runs the real policy up to 5 billion facts. It counts
sizes only, and its merges take no time, so a live indexer holds a few more runs. "Writes" is how
often a fact is written, its flush included. "Open" runs are those below the final size.

| Flush | Fan-in | Writes | Open, mean | Open, most | Final runs |
| --- | --- | --- | --- | --- | --- |
| 200,000 facts | 2 | 11.63 | 5.1 | 10 | 16 |
| | 3 | 7.97 | 6.5 | 13 | 17 |
| | 4 | 5.97 | 7.5 | 15 | 24 |
| | 6 | 4.99 | 9.5 | 19 | 23 |
| | 8 | 4.96 | 11.0 | 22 | 24 |
| | 12 | 3.96 | 14.0 | 28 | 24 |
| | 16 | 3.98 | 16.5 | 33 | 24 |
| | 32 | 2.98 | 30.8 | 62 | 24 |
| 1 to 4 million, log-uniform | 6 | 5.39 | 10.3 | 20 | 16 |
| 5,000 facts | 6 | 15.54 | 11.0 | 21 | 22 |

Writes move in whole steps, with the number of levels between a flush and a final run. Six is the
smallest fan-in tried that needs only four merges, and eight pays for more runs with nothing in return.
Twelve would save one write in five for half as many open runs again. So six was chosen, by reasoning, before any
read had been counted.

Reads were counted later, by [experiments/run-sweep](experiments/run-sweep/): one log of 20 million datoms, a tenth of
the standard load in claims, rates and caches, indexed in each way while a peer makes the standard reads, with answers
checked. Each row is one run. Counts repeat, and processor times are from a shared machine. The last merge into a
final run is left out, so every row writes about 15 bytes a datom more.

| Fan-in | Runs, mean | Bytes written a datom | Indexer µs a datom | A claim: messages | Requests | KB | µs | Any read: requests | µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 5.0 | 144 | 14.1 | 1.75 | 2.62 | 3.8 | 271 | 10.5 | 767 |
| 3 | 6.3 | 101 | 10.0 | 1.74 | 2.84 | 4.0 | 297 | 11.4 | 844 |
| **4** | 7.5 | 76 | 7.8 | 1.71 | 2.99 | 4.2 | 306 | 12.8 | 906 |
| 6 | 9.6 | 58 | 6.0 | 1.83 | 3.35 | 4.6 | 323 | 14.0 | 967 |
| 8 | 11.1 | 55 | 5.8 | 1.92 | 3.57 | 4.8 | 319 | 14.6 | 989 |
| 12 | 14.5 | 44 | 4.5 | 1.97 | 3.91 | 5.2 | 318 | 16.6 | 1,037 |
| 32 | 31.8 | 31 | 3.3 | 2.70 | 5.88 | 7.4 | 403 | 25.2 | 1,459 |

The reasoning had weighed one indexer against one reader, and there are 500 readers. Going from six to four costs the
indexer 0.14 of a core at 3,000 tx/s, and spares every peer about a tenth of its requests. Below four, messages stop
falling, perhaps because merges replace cached blocks more often, and writes climb fast. So the fan-in is now four.

Small flushes are rewritten often, because all of tier 0 is merged every third flush. That is at most
about 500,000 datoms every 9 seconds, which is less than the standard load flushes. Without the floor a
quiet database would have several more tiers of tiny runs.

## Import

The aim was to write each run once, at its final size. A flush sorts in memory, at about 40 bytes a
datom besides two copies of its frames, so a final run would take over 10 GB, and the transactor would
have to hold 200 million unindexed facts. Instead a backlog is flushed in pieces of up to 64 MiB of
frames, several at a time, and while the database is importing the fan-in is 64 and merges are not paced.

| Flush | Fan-in | Writes | Open, mean | Open, most |
| --- | --- | --- | --- | --- |
| 3.5 million facts | 64 | 1.97 | 28.3 | 57 |
| 1 million facts | 64 | 2.97 | 32.9 | 66 |
| 3.5 million facts | 6 | 3.94 | 5.5 | 11 |

So an import writes each fact twice, not once, and three times if flushes fall below 3.1 million facts.

## Checking costs up to a quarter

`CatchUpBenchmark` indexes and seals a backlog of 40 million synthetic facts, with storage in memory,
16 of a shared machine's 32 cores and a 12 GB heap. It includes the JVM's warm-up, and no merge falls due.
The two variants were run alternately while the machine's load average rose from 7 to 34.

| | Million facts/s, three runs |
| --- | --- |
| Each run read back from storage and verified | 2.69, 2.71, 2.60 |
| With that one call removed | 2.94, 3.56, 2.66 |

The run writer already decodes what it encodes. Only the read-back checks the manifest and filters, and
a wrong filter is a wrong answer, so it stays. For a merge it keeps to the merge's pace. A CPU profile
put over a third of the time in sorting rows, and nothing of the indexer's own among the hottest methods.

That check was later replaced: see below.

## Less work for each fact

The standard load's first 20 million facts, flushed in six pieces and merged, with storage in memory. These are CPU
times on a heavily shared machine. The first row includes the JVM's warm-up, so its like is the second.

| µs a fact | Flush | Merge |
| --- | --- | --- |
| Before, first round | 5.8 | 2.6 |
| After, first round | 4.2 | 1.7 |
| After, second round | 3.0 | 1.6 |

The changes went in together. Their shares are those of the first profile, which left out zstd.

- **Each block was decoded and audited twice** (18%): when written, and when read back. The second pass also read
  EAVT on one thread, which for a final run would outlast the merge. The read-back now opens the manifest, streams
  every section and compares hashes of the bytes. It no longer derives filters and statistics a second time. The same
  code derived both, so that could catch only a fault in storing them. `varve verify` still does it.
- **Counting common values** (7%) pruned a hash map through streams. It is now 64 summaries of four counters.
- **Merging** (13%) compared rows through a heap. A tree of losers compares two cached numbers.
- **Sorting values** (5%) now goes by their first eight bytes, and compares only those that tie.

On an idle machine, with all nodes running, the indexers' CPU for a 47-second import did **not** fall: 4.9 µs a fact
against 4.8. That figure now has two JVMs warming up, a second read of the log and the smaller blocks of format 2, and
their shares were not separated. Fifteen warm seconds of a longer import took 3.2.

What is left is flat, but for zstd at a quarter. Leaving short columns of an import's flushes uncompressed would save
perhaps 7%, and send 16% more. It was not tried.

## Sharing a backlog

At 1.7 million facts a second, flushing and merging need 8 cores and send 250 MB/s. The active indexer now hands large
flushes, and merges that are in a hurry, to whichever indexer has the least to do. It still names every job and
publishes every result, so a helper needs no epoch and is as harmless as a deposed indexer.

Starting a task and waiting for it are separate calls. With one call, repeated until it answers, a helper that had
restarted would write a job's name twice. With one long call, a frozen helper would hold up every later flush.

Merges first kept their half of the cores and two places, and an import on separate machines went live with 75 runs.
They now get up to 8 cores, and a place for each helper.

## Wrong guesses

- The lease was first renewed only while flushes kept finishing. A flush costs about 8 µs of CPU a fact,
  so on two cores a backlog's first pieces would outlast the limit, and each successor would start them
  again. Now only a failing indexer makes way, and fewer flushes run at once on few cores.
- Two planted bugs, publishing out of order and tombstoning running jobs, passed every test at first.
  The catalog refused the bad change and the retry succeeded. A test now requires that no step fails
  when nothing is at fault.
