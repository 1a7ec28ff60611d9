# Bulk import, and the cold writer

## The problem

Three million facts a second of the standard load is 112,000 transactions a second: 9 µs each on the serial
thread. Sent one at a time, each naming the key before it, they took 43 µs there, and the preload ran at about
7,000 tx/s on a busy machine. Figures below are single runs on an idle 32-core machine unless they say otherwise;
[docs/performance.md](../docs/performance.md) has the commands.

## What was built

The first four went in together, so their shares of the gain are not known.

- **Sessions.** A call carries hundreds of transactions, and a refusal ends its session. After any trouble the
  client starts a new one from the first that is not acknowledged. Keys, checked in the serial stage, make that safe.
- **Drafts.** A rehearsal leaves its facts encoded, with the hashes of what it read. If none has changed, the
  serial stage adds only the number, instant and author. 87% of drafts stood, with 100,000 open claims. A
  transaction that starts a family has no draft, since its ids depend on all before it.
- **Two distances.** Fetching runs 2,048 transactions ahead, to hide storage. Rehearsing runs 320 ahead, since
  each transaction in between may spoil a draft. Both were reasoned, not tuned.
- **Hints.** A child's key is looked up about once, so caching look-ups does not help. Eight bytes remember who was
  given it, and the guess is checked against a family that must be read anyway. So the table needs no lock and no
  invalidation. The writer fetched 0.07 keys a transaction.
- **Large flushes.** An importing writer may hold far more unindexed facts, and the indexer does not flush small
  pieces while the log is flowing. Each fact is still written twice, not once: a final run does not fit in memory.

The result is 1.25 to 1.32 million facts/s, and 1.72 in the best ten seconds. In the first run the serial stage took
20 µs a transaction, and the process was paused by G1 for 16% of the time. Of 142 samples of that thread, 52 were
appending to novelty, 24 completing the frame, 18 running the rules again and 11 formatting an error message that
was not needed.

| Remedy | Million facts/s |
| --- | --- |
| As first built | 1.32 |
| Without that message. The standby also began warming its cache, and the host was noisier | 1.25 |
| ZGC | 1.08 |

Not built: hashing a frame's links in the rehearsal, overlapping the cache misses of inserting them, and drafts
with movable ids. Importers working on disjoint families would remove the serial stage, but not under the same
rules, since unique values cross families.

## Resuming

Keys alone are enough, at the price of a look-up and a read of the log for each saved transaction. A checkpoint
transaction would shift every later number, and a position mixed into the request's digest would make an ordinary
retry of that key a conflict. So the command keeps a chained digest in a local file, and losing it costs only time
and the detection of inserted keyed lines.

## The cold writer

The first store of 83.6 million facts showed something worse than a slow import. Restarted at 3,000 tx/s, the writer
failed every one of 74,994 timed commits. It prepared all it held at once, so each request outlasted its sender and
was sent again every 25 ms. A smaller reproduction counted 378,000 shed requests for 10,381 commits.

Preparing 128 at a time, shedding what has queued for a second, and backing off in the peer ended the collapse. The
benchmark's own retries were made to back off too, so a client that retries without pause is untested. The writer
then did 1,400 to 2,700 tx/s while cold.

**The wrong guess** was the limit of 16 messages in flight to a storage node, since the mean in flight was near it.
Joining waiting messages was written, and dropped unmeasured when a recording on a busy machine showed why they were
slow: storage answered in 0.35 ms, and network threads waited for the block cache's lock 140 times in 6 s, for 18 ms
each. Finding a block now takes no lock. The cold run was not repeated after that.

## What should break first at 5 billion facts

This is arithmetic, for a writer with a 16 GiB heap. A first run at 200 million was stopped after 300 s with no
output. A second, on a busy machine, finished in 356 s. For two minutes past about 170 million facts it ran at a sixth of
its rate and then recovered, for a reason that was not found. No failover took place.

1. **The family cache.** 500,000 open claims of perhaps 900 facts, at about 20 bytes each, are 9 GB against a cache
   of 3.2. Most writes would fetch a family from dozens of runs. The writer wants a heap of 48 GiB.
2. **Time.** With the transactions' own facts the store has 6 billion: 80 minutes at today's rate. Flushing takes
   4.9 µs of CPU a fact, so an indexer with 8 cores stops at 1.6 million a second before it merges anything.
3. **Hints** hold about 64 million of 550 million values, so revising an old child costs a fetch.
4. **Filters** take 1.6 GB of the 3 allowed. But each run lets one absent value in a thousand through, so with 90
   runs a third of transactions fetch a block for nothing.
5. **The log tail** stays under about 1 GB, since the import waits for the indexer. While a segment node is down it
   is not trimmed, and grows by about 20 bytes a fact.
