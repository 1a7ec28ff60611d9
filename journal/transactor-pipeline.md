# What the transactor does on its one thread

## The problem

Transactions are applied one at a time. At 30,000 a second the thread that does it has 33 µs for each,
and an import of 3 million facts a second leaves it 333 ns a fact. So the question is how much of a
transaction can be done beforehand, in parallel, on a database that is already out of date.

## Method

`TransactorBench` runs the real transactor and indexer in one process, over storage in memory and a
network without sockets. It therefore measures no disk, quorum or TLS. Its loads:

- **Standard:** 180,000 writes of the standard generator over 18,000 open claims, 26.7 facts each with
  the transaction's own. Up to 1,000 are in flight, and a write waits for the previous one to its claim.
- **In order:** 90,000 of the same, each naming the key of the one before.
- **Batches:** 150 transactions of 20,200 facts, all new entities, with 4,200 random unique keys in each.

The machine has 32 cores and was shared, with a load average of 60 to 110 during the comparison. Rates
moved by a factor of two between rounds, and say little. The figure that held still is the CPU time of
the serial thread, so the decision rests on that. The three designs ran side by side, three rounds each.

## Options

| Design | Standard, µs a transaction | Batches, ns a fact |
| --- | --- | --- |
| 1. Parse and prefetch in parallel, and read again in the serial stage | 43.5 to 48.7 | 1,120 to 1,220 |
| 2. Also note who holds each unique value | 28.5 to 32.0 | 580 to 630 |
| 3. Rehearse the whole transaction, and note every frequent read (kept) | 23.5 to 25.7 | 470 to 490 |

Design 3 also sorts the assertions beforehand, and that change was not measured apart. The losers are in
[experiments/transactor-pipeline](experiments/transactor-pipeline).

**The wrong guess** was that reading from memory is cheap once it has been prefetched. In a profile of
design 1 on one thread, 62% of applying was upsert asking who holds a value that nobody holds. Proving
absence probes every chunk of novelty, with a cache miss for each, and prefetching cannot save that.
Sorting and encoding, which had been the worry, were 4% and 7%.

**What replaced it** is optimistic validation. The rehearsal keeps its answers in the plan. The serial
stage has a fixed table, indexed by hash, of the last t at which each unique value and each family
changed. If the cell is not after the plan's basis the answer stands, and otherwise the database is read.
A collision costs one read, nothing is ever removed, and a transaction is never aborted or sent back. The
serial stage also stops depending on the cache having kept what was fetched. `RandomHistoryTest` checks
that a plan made up to eleven transactions early gives the same bytes, or the same error, as a fresh one.

The price is that the rules run twice. That is parallel work, and it replaced a hand-written list of what
each operation might read.

## Where it stands

The next step named here has since been built: see [bulk-import.md](bulk-import.md).

| Design 3 | Serial CPU | Ceiling that this implies | Rate seen on the shared machine |
| --- | --- | --- | --- |
| Standard | 23.5 to 25.7 µs | About 40,000 tx/s | 7,800 to 11,300 tx/s |
| In order | 42.7 to 45.8 µs | About 23,000 tx/s | 4,300 to 10,400 tx/s |
| Batches | 470 to 490 ns a fact | About 2.1 million facts/s | 0.4 to 0.9 million facts/s |

**30,000 tx/s has not been shown.** The serial stage has room for it, and the ceilings are arithmetic,
not measurements. The best rate seen in any run, of any design, was 18,700 tx/s. **3 million facts/s is
missed** even in arithmetic, and an import of small transactions in order would reach about 0.6 million.

At 3,000 tx/s the median wait was 0.5 to 0.9 ms in all but the most crowded runs. The p99 ranged from
1.9 ms to 152 ms, so it needs measuring on a quiet machine. The benchmark keeps all its requests and
storage in one G1 heap, whose pauses had a median of 21 ms in one recording.

What is left in the serial stage is mostly cache misses on objects that another core built. The next
step, not built, is to encode the frame in the rehearsal too and patch in only t and the new ids. Loads in
order cost more because the predecessor's key is never there to be noted; sending many transactions in
one request would remove that.

## A retry is not rare

The first version read the log once for each retry of a saved key, on the guess that retries are rare. A
fault run on real processes showed otherwise. After a failover every write in flight is resent, each one
fetched and decoded a 128 KiB block of the sealed log, replies came late, and clients sent again. In 12 s
the successor took 35,611 retries and read 2.7 GB, and commits took 440 ms. Now one read at a time sweeps
through the wanted transactions, and its batches are kept. In simulation 6,000 retries take fewer than 30
reads. Retries of old keys that lie far apart still go one round trip after another.

## Decisions that were reasoned, not measured

**Attempts with one key go one after another.** Checking the key in the serial stage is enough to commit
it only once. It is not enough to refuse truthfully: a resend could be shed, or fail its swap, while the
first attempt is still fetching, and that one then commits. With one attempt at a time the key can also
be looked up in parallel. A request that is shed keeps its key and digest and goes through the pipeline,
so a saved key gets its reply under overload. Past 16,384 of those the answer is an unknown outcome.

**The sender puts a request in canonical form.** The first idea was a digest that ignores the order of
map entries. But sets travel as lists, and a JDK set iterates differently in each process. Ignoring the
order of lists would give the tuples `[1 2]` and `[2 1]` one digest. So the sender sorts maps and sets,
the digest is a plain hash of the bytes, and network threads in the transactor decode nothing.

**Order is asked for, not assumed.** Keeping each connection's order would let one cold read hold up every
write from that peer. A loader that needs order names the previous key, and only it waits.

**Groups never wait to fill.** With four appends in flight, a group grows only while storage is the
bottleneck. Appending has its own thread, which also renews the lease, so a long transaction causes no
failover. Since that would let a stuck function keep the lease for ever, a writer steps down after two
minutes without progress. That watchdog has no test.

**Back pressure is a rate, not a delay.** Delaying each request does not slow clients that do not wait
for replies. Past half of novelty's memory, requests are spaced to a rate that would fill the rest in
eight seconds, which falls smoothly until it matches the indexer's.

**A constraint on existing data is checked in the rehearsal**, and then only on what was asserted since.
The serial stage still reads the whole attribute if the same transaction repairs the data, or if
uniqueness is added without an index.

## Stages still share one attempt

The stages were to pass values, and not set the fields of `Attempt`. The serial stage's outcomes are values now. The rest was read through, and **left as it is**, since it is no plain refactoring.

- A request goes round. One that is sent back carries its plan, with what it has read, to the next preparation and the next turn.
- A refusal is set by seven classes, and may be replaced or put off until the key has been looked up.
- A resend reads the slow verdict of the attempt before it, and an answer reads the times of every stage.

Values would need a type for each of those ways, and an import's slices would have to carry them too. That means more lines in the code that decides every commit, and no change for a user.
