# Reports

Figures are from a shared 32-core virtual machine at a load average of 18 to 65, where one query's time moves by a third between
runs. Unless it says otherwise the store has 10 million facts: 200,000 claims and 1.5 million payments, from `testing/bench/reports.py`.

## The problem

At 400,000 payments a four-row total by accident year was refused as too large. A query's rows are a set, so an aggregate has to know
that no two are the same, and it kept them all unless the schema proved that. It cannot prove it for a component, which may have two
parents. Groups had to fit in memory too, a streamed answer [ran its query again](streaming.md) for each part, and a join by a value with no index scanned
its attribute for each batch of rows.

## One sorter for everything

Repeated rows, groups, medians, the answer's order and the joins that need it all go through one external sort. A hash partition would
avoid comparing, but every answer is sorted anyway, and rows mostly arrive nearly in order. Such rows make one run, with no merge, and a
slot that repeats the row before takes a byte.

Finding repeats that way was about a quarter of a loss run. The first alternative was to assume that there are none, watch the ids, and start again on seeing
one out of order. One moved component would then double the time, so it was not built.

What is built keeps the ids exactly, as words of 64 bits that go through the same sorter: about one small row for each claim, in place of a wide one for each payment. A moved
component now costs nothing, and only one that really has two parents makes the query start again. It is used only where a query is split, so a small one does not pay to look for
such a variable. Groups that are already in the answer's order are also read straight from their sorter, and a scan passes through fewer calls. Run alternately with
release 0.3.0, at a very high load, the three together took the loss run's processor time from 3.3 s to 2.6 s, and the triangle's from 2.6 s to 2.0 s.

## Joins

A claim's components share its family, so rows that start from a scan of claims reach each later attribute in entity order. A join keeps
one scan open and merges. It uses no estimate to decide whether that pays: the estimate of a range counts all of an attribute's unindexed facts, and one
moved component stretches a batch's range over the whole store. Each row earns a seek's worth of walking instead, and rows for which the credit runs out go to a hash table or a sort.

Wrong guesses on the way:

- **A sort was priced at 16 datoms a row.** So the top ten payees walked 50,000 payees again for each batch, and took 4.4 s. At 6 it sorts, and takes 1.1 s.
- **The smallest scan goes first.** That is the adjusters or the payees, from which claims come back in no order. Pricing the seeks mended
  it at 10 million facts. At 100 million the same 4,000 seeks looked cheap again, and the loss run took 33 s. With the sort that
  follows them priced too, it took 11 s.
- **That pricing worked everywhere.** It did not through a relay, which is how a real peer reads. To learn how many claims refer to a usual adjuster, the planner asked about an
  id that nobody has. Storage guesses from its statistics, but a peer with a relay counts the refs exactly, and found none. At 100 million facts the loss run then started from the adjusters, on one thread, and took 22 s
  against 7.6. The planner's tests have no relay, and at 10 million facts the other costs hid it.
- **Once a join had to sort, it always would.** A few scattered batches early on made every later step sort 15 million rows that were in order.
- **Sorting both sides suits any join by value.** It needs the end of the rows, which a step inside `not` never sees. A B-tree in a scratch file serves both
  cases. But it costs 12 to 20 scans: 47,000 rows against 15 million amounts took 35 s with it, and 14 s with a few scans.

## Threads

On one thread the loss run took 1.6 s, the triangle 1.6 s, and PostgreSQL with three processes 2.0 and 1.6 to 1.9 s. The profile was flat, with a third in
the scans, so threads that only read ahead could not have doubled the speed. Four ranges of the first scan now each run the whole plan. A tuple could be found by two of them, so each
sorts its own, and they make groups side by side only if their ranges of tuples do not overlap.

Four parts first used twice the processor time of one. They are virtual threads, and gave way every 1,024 steps with a deep stack. At 16,384 steps
the loss run's processor time fell from 2.8 s to 2.3 s, against 1.6 s on one thread.

These were tried on 100 million facts at a load average of about 50, alternately with the same build without them, and dropped:

| Change | Seconds with it, and without |
| --- | --- |
| Batches of 1,024 rows, to stay in the processor's cache | Triangle: 7.0, 7.0 |
| Giving way every 262,144 steps | Triangle: 6.9, 7.0 |
| Eight parts, each with half the memory | Triangle: 6.5, 7.0, with a tenth more processor time. The best runs were 4.0 and 5.1, so it may pay on an idle machine |
| An eighth of the buffer for the words of ids | Triangle: 3.8, 3.9. The mean pause fell from 6.2 to 4.9 ms |
| A CSV buffer of one byte for each character | Loss run: 5.0, 4.9 |

What is left is flat. Of the triangle, 37% is the scans, of which 15% is decoding blocks, and 10% is the collector. A third of the loss run's time is one thread that merges the
parts and writes CSV.

Each part makes its own hash tables and temporary indexes, and scans a dimension for itself. Sharing those was not tried.

## Beside other reads

A loss run allocates 1.6 GB, and each young collection stops the peer for 5 to 8 ms. The [rule for resting](datalog.md) as it first stood held an embedded peer's claim reads to 1.3 to 1.6 times their
p99 alone, and the report then took 6 to 16 s in place of 1. [Spilling ordered rows early](experiments/early-spill), to leave the collector less to copy, gave
mean pauses of 6.7 and 7.9 ms against 8.5 and 5.2 ms, and was dropped.

Over HTTP, ten short turns beside a loss run gave 0.9 to 3.3 times the p99 alone, with three over twice. Matching each read against the JVM's log of safepoints found the cause. Pauses took 0.8% of a turn:
the share of 0.5%, the first 50 ms, and the millisecond of each that is not counted. So the p99 beside a report was in effect the 99.8th percentile of the other reads, which on a busy machine is several times their 99th. In a quiet turn the
reads that met no pause had the same p99 as alone, 2.35 ms against 2.44, which clears the lanes. A turn alone after a report fetched no blocks, which clears the cache.

Smaller buffers were tried first, to leave the collector less to copy. A loss run's pauses came to about 63 ms with 64 MiB, 51 with 32 and 43 with 16, and with 8 it took over half as long again. That was too little gain for the extra merges of a larger store.
Halving the share for every query would double the longest rest of a middling one, which has only 5 s. So a query that splits or spills also runs up a second debt, which is paid at half the rate and holds up only its like.
Two peers took turns under `testing/bench/beside_report.py`:

| A report's share | Paused | p99 beside over p99 alone, on cores kept by `chrt` | On shared cores | A later loss run, on kept cores |
| --- | --- | --- | --- | --- |
| 0.5% | 0.8% | 1.23, 1.52, 1.25 | 2.52, 1.57, 1.38, 1.58, 1.35 | 6 to 8 s |
| 0.25% | 0.5% | 1.12, 1.03, 1.12 | 1.18, 4.04, 1.26, 1.15, 1.26 | 12 to 16 s |

Both meet the aim on cores of their own, so much of the first excess was the machine: on shared cores a process that only slept woke over 1 ms late 3% of the time. The smaller share was taken for its margin, since a report that
must be fast can have its own peer. What would help both is rows as columns of primitives, from the block decoder up.

## Rules

- A rule of one body is copied into its caller when the query is parsed. A better estimate for rules came too, but only copying lets a filter run between a rule's clauses.
- Other rules that are not recursive pass their answers on and keep none, so `or` may have any number.
- A right-recursive closure kept every link's answers, half a million for a chain of 1,000. A rule that ends in itself now carries on with the same goal. The price is
  that many starts on one long chain each walk it, as left recursion always did.
- Rules in one query shared a table of goals. Rows that came out of one rule and into another then all waited for the first to finish. The test of random plans found that once it ran in 48 KB.

## Small queries

The first version made the totals of one claim slower: 23 µs and 57 KB against 19 µs and 49 KB. A rule built a table that it did not use, and a new check of joins ran
every time. With those gone, and no pricing of whole scans beside a read of a known entity, it is 15 µs and 36 KB against 22 µs and 49 KB in the same minute.

## Whole scans beside Datomic

On 300,000 entities, embedded, against Datomic in memory, as the best of 15 runs at a load average of about 200: a count took 36 ms against 137, a sum 31 against 212, and
all pairs 132 against 174. The 1,000 distinct values of an attribute took 94 ms against 41, as repeats were found by sorting. With a small table of
recent rows before the sort they take 37 ms against 29, and their count 16 against 28, at a load of about 30. A value with no index still takes 27 ms against 10, which is the cost of decoding every
block. Neither query has an aggregate, so both run on one thread.

## Retracting what is not there

Datomic lets `db/retractEntity` of a lookup ref that finds nothing succeed. Here it stays a conflict, like every other lookup ref in a transaction: an
acknowledgment would tell the caller that a claim with a mistyped number was deleted.
