# Bulk import, and the cold writer

## The problem

Three million facts a second of the standard load is 112,000 transactions a second: 9 µs each on the serial
thread. Sent one at a time, each naming the key before it, they took 43 µs there, and the preload ran at about
7,000 tx/s on a busy machine. Figures below are single runs on an idle 32-core machine unless they say otherwise;
[docs/performance.md](../docs/reference/performance.md) has the commands.

## The first version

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

## Making it fit the full size

5 billion facts in an hour is 63,000 transactions a second, through machines of 8 cores that send 145 MB/s. That
leaves the writer 127 µs a transaction, and the first version took 152. It sent each frame five times, which is
160 MB/s. One indexer needed 12 cores and 250 MB/s. So every one of these had to change. CPU times are from a machine
with a load average of 40 to 80.

| Step | Effect |
| --- | --- |
| [Current values in place of histories](present.md) | Writer 152 to 88 µs a transaction, and its memory is bounded |
| Followers that fall behind take 2 MB/s, and jump from root to root | The writer sends 1,480 bytes a transaction: the log's three copies. Relay and peer 0.7 to 0.2 cores |
| [Standby indexers share the work](tiering.md#sharing-a-backlog) | CPU and network grow with the indexers listed |
| [Cheaper runs](tiering.md#less-work-for-each-fact) | 8.4 to 5.9 µs a fact, flushed and merged, in one cold process |
| Draft at once, and keep only the draft | 100 to 81 µs a transaction, in one process with the generator |
| New ids that can be moved | Rules run again in the serial stage: 5% to 0.6% of transactions |

**Plans went cold.** Fetching runs thousands of transactions ahead of rehearsing. By its turn a plan, which is
hundreds of objects, had left every cache and been copied by the collector. The profile's hottest lines were plain
field reads. Now a transaction with nothing to fetch is rehearsed at once, and only its draft waits. Just before its
turn the draft is checked, and the request is parsed again if it is spoilt.

That distance made the table of recent changes too coarse: by arithmetic, collisions alone would spoil 12% of
drafts. A cell now has a fingerprint of its newest entry, and one t for all the others.

**Moving ids** costs a walk over the encoded datoms. New ids stay above the old and in their order, so nothing is
sorted again. An id inside a tuple or a unique value still means no draft.

**A wrong guess.** The serial stage was expected to halve once a draft was one array and its table updates overlapped.
It went from 12.6 µs to about 10. Half of it is cache misses in tables of hundreds of megabytes, and waking a thread took
17 µs on this virtual machine, so slices are now 64 transactions and wake one.

**Appending on a second thread** was built and [left out](experiments/bulk-import). Keeping the summary and novelty is
57% of the serial stage, but any transaction that is judged again must wait for that thread. In one process, with the
log in memory and no indexer, a transaction took 9.8 to 12.2 µs with it (two runs) and 12.8 to 13.4 without (one run).
That would make 2.2 million facts a second about 2.6, still short of 3. It was not timed with the other nodes running,
and machines of 8 cores run out of network first, at about 2.5 million. It is the next thing to try on one machine.

Not built:

- **Runs written once.** The writer cannot hold 200 million unindexed facts, and needs runs to read closed claims.
- **A smaller wire form.** Decoding is 7% of the parallel stage, and the writer receives half of what it sends.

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

This is arithmetic.

1. **The indexers**, if there are fewer than three of 8 cores. With 4 and 8 cores, an import of 477 million facts ran at
   2.4 million a second until merges began, and 1.8 million overall.
2. **The writer's network.** Frames go to the log's three members uncompressed.
3. **A failover.** The successor has followed only roots, so it reads 500,000 claims and their parties again, and proves
   each new value absent against every run's filter. That has been tested for its answers, but not timed. Once the import
   has ended, a standby [warms up](warm-up.md).
4. **The writer's heap**, below 16 GiB: 6 for the summary, 1.7 of filters, 1.5 of novelty and 2 of caches.
5. **The log tail** stays under about 1 GB, since the import waits for the indexer. While a segment node is down it
   is not trimmed, and grows by about 20 bytes a fact.
