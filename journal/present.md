# What the writer keeps in memory

## The problem

The writer read through the same cache as a peer: whole histories of families, and one entry for each unique value
that it had looked up. Three things followed.

- **Memory.** 500,000 open claims of about 965 facts are 9 GB of history. The rules want only a few current values.
- **A cliff.** An import of 236 million facts fell to a tenth of its rate past about 170 million. The cache was full,
  with only 20,000 claims open, and its admission policy preferred closed claims that had once been busy to new ones.
  Misses went from 0.09 to 0.58 a transaction, each asking about 100 runs. The first big merge starts at the same
  point, and was wrongly blamed first.
- **Proving absence.** A transaction brings 3.5 new unique values. Each probed every run's filter and every chunk of
  novelty. With 90 runs, a third of transactions would fetch a block for nothing.

## What was built

`dev.varve.tx.present` answers the rules' three frequent questions, live as well as importing. Whatever it cannot
answer goes to the database as before.

- **Only attributes that have been read**, and unique ones. The standard load asks for 10 of its 54 attributes within its
  first transactions. Texts, codes and links to components are never kept. A link to a new entity cannot be there
  already, so adding a component no longer reads its siblings.
- **One array for each family, changed in place** by the frame. Nothing is extended or swept, and there is little garbage.
- **No versions.** A rehearsal may see a later value than its database has. That is safe for the reason that stale
  reads are: a draft stands only if nothing that it read has changed since its basis.
- **One filter of every unique value since the writer started.** The runs' filters are asked only about the time before.
- **Eviction by idle time**, weighted so that small families, such as parties, stay longer.
- **A key without a hint** is looked for in the families that the transaction changes. By arithmetic a full import writes four times as many hints as fit,
  so an open claim outlives those of its older components. The gain was not timed.
- **Large tables are made in the background.** Under ZGC a new gigabyte took 350 to 380 ms, three times in a loop outside Varve, and the serial thread used to wait for it. They are also [made in pages](commit-stops.md).

## Measured

The shared machine had a load average of 40 to 80, so only CPU time and counts mean anything.

| | Before | After |
| --- | --- | --- |
| Writer's CPU a transaction, whole process, importing | 152 µs (idle machine) | 88 µs; 67 with the drafts in [bulk-import.md](bulk-import.md) |
| Keys fetched a transaction, while everything fits | 0.07 | 0.002 |

The full size was modelled at a hundredth, in one process with storage in memory: 5,000 open claims, 2.27 million
transactions, 60 MB for this summary, and flushes and final runs a hundredth of their size, so that there were up to
95 runs. The summary was full after a quarter of the import.

| Transactions, millions | 0.3 | 0.6 | 0.9 | 1.2 | 1.5 | 1.8 | 2.1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Families read, a transaction | 0.000 | 0.005 | 0.026 | 0.031 | 0.034 | 0.035 | 0.036 |
| Blocks fetched, a transaction | 0.02 | 0.08 | 0.14 | 0.16 | 0.17 | 0.18 | 0.19 |

About 0.037 of transactions are the first to touch a long-closed claim, so open claims were hardly ever read again.
Those reads took about a third of the parallel stage.

## Reasoned, not built

- **A ring of entities, oldest out first,** would be simpler. But the coldest open claim is written once in 1.25
  million transactions and lives for 100 million, so a third of the components that get revised would have gone.
- **Every attribute** would take about 100 bytes a component in place of 30, or 7 GB.
- **A summary with versions** could be a `Db`, and the rules would not know of it. It would store a t with each
  value, and fetch the whole family whenever a rehearsal lost a race.

## What it costs

- The serial thread spends about 3.5 µs a transaction keeping it.
- A family with over 16,384 members or 256 KB of kept values, or an attribute with over 4 KB on one entity, is left to
  the history cache, which is now a sixteenth of the heap. So are `retractEntity`, `unchangedSince`, specs and functions.
- When an attribute is first read late in a store's life, each family is read once more to get it.
- A standby cannot replay a transaction against the state before it. It replays the inverse. Replaying it as it
  was would upsert every new component, and make every attribute look wanted.
