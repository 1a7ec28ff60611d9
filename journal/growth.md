# Room to grow

## The problem

A run was final at 200 million facts, so 50 billion made 300 runs, and a read of a value asked each. The writer kept a
filter of unique values for a run either whole, at 2 bytes a value, or not at all. Past its limit, every new key was asked of
every run that had none.

## How it was measured

[experiments/growth](experiments/growth/) divides the standard load's store, its open claims, the size of a large run and
every limit on memory by 2,500. Blocks keep their size. One thread takes 6,000 transactions through the real rules, present,
caches and runs, after 2,000 to warm them, over storage in memory. Each must become the frame that a writer with ample memory made.

Requests repeat exactly. Processor time is the least of up to seven rounds on a busy shared machine, where the same case gave
30 to 49 µs. It leaves out the network and the log, which flatters the rows with many requests.

## The options

These have the old limit on filters, which was 2.67 GiB in a heap of 16. Each cell is runs, requests a transaction, and µs.

| Billions of facts | As it was | Large runs merged | Filters narrowed | Both |
| --- | --- | --- | --- | --- |
| 5 | 36, 0.26, 41 | 12, 0.12, 36 | 36, 0.26, 41 | 12, 0.12, 36 |
| 10 | 65, 7.8, 239 | 14, 0.54, 44 | 65, 0.44, 53 | 14, 0.13, 32 |
| 20 | 123, 202, 4,652 | 15, 2.7, 75 | 123, 14, 316 | 15, 0.47, 38 |
| 50 | 296, 779, 21,834 | 14, 10.7, 167 | 296, 262, 5,140 | 14, 4.3, 109 |

**Merging large runs** is what bounds the cost. They go through three more tiers of four, to 12.8 billion facts, so a writer with no
filters at all would ask under 30 runs. It costs three more writes of each fact, about 6 MB/s at peak by arithmetic. A fourth tier could make a
manifest that release 0.2.0 refuses, so past 50 billion the store gains a run for each 13 billion.

**Narrowing** needs no new format. A value sets one bit in each of eight words, so any first few words are a filter too. The
largest runs are narrowed first, since a false positive costs one request whatever the size of its run.

**More memory** does the rest. The limit is now half of the heap, as far as the [budget](heap-budget.md) has room. Beside a full
present, that works out at a little over the first three limits here. Each cell is requests a transaction, and µs.

| Limit on filters, GiB | Heap, GiB | 5 billion | 20 | 45 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- |
| 4.8 | 16 | 0.12, 30 | 0.12, 39 | 1.05, 61 | 1.60, 74 | 2.34, 79 |
| 6.4 | 21 | 0.12, 31 | 0.11, 31 | 0.47, 44 | 0.79, 47 | 1.24, 57 |
| 10.2 | 32 | 0.12, 37 | 0.11, 47 | 0.17, 42 | 0.21, 39 | 0.34, 68 |
| 16, which holds them whole | 48 | 0.12, 49 | 0.11, 33 | 0.13, 49 | 0.12, 40 | 0.15, 39 |

The aim was both figures within twice those at 5 billion. It is met at 50 billion with a heap of 32 GiB. With 16 GiB it is met at 20 billion, and
missed at 50 by thirteen times the requests and 2.5 times the processor time. No design escapes this wholly: random values
take either memory in proportion to their number, or a request each.

These were not built.

| Option | Why not |
| --- | --- |
| Binary fuse filters | By arithmetic they let through a quarter as many at 7 bits a value, which is worth half as much memory again. They need a new section in each run, and far more memory to build |
| One index of unique values, by hash | One request for each new value is about three a transaction, at every size |
| Filters in memory outside the heap | A replaced one is freed only after a collection, and gigabytes of them could overrun the machine |

## Filters in files

The heap left two faults. A default heap missed the aim. And every new process fetched all its filters from storage, 1.7 GB at 5 billion facts, and asked every run meanwhile.

A transactor with a data directory now copies each filter of over 1 MiB into a file, and maps it. The page cache outlives the process, and the system can reclaim a replaced file's pages.
A false "absent" would let a unique value in twice, and a checksum of the whole file says nothing of a page that is read again later. So each group of eight words has a ninth that checks it,
and a group that fails rules nothing out. That costs an eighth more bytes, and nothing has to be read before the first probe.

[The experiment](experiments/filter-files/) ran again, with the limits of a 16 GiB heap. Each cell is requests a transaction, and µs.

| Billions of facts | 4.5 | 5 | 5.5 | 20 | 44 | 45 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Narrowed in the heap | 0.11, 36 | 0.13, 37 | 0.15, 39 | 0.12, 35 | 1.38, 76 | 1.05, 57 | 1.60, 65 | 2.35, 75 |
| In files (kept) | 0.11, 39 | 0.13, 55 | 0.15, 53 | 0.11, 35 | 0.14, 41 | 0.13, 36 | 0.12, 44 | 0.16, 42 |

The machine was busy, so the times are rough. All files were in the page cache, which at 50 billion facts takes about 19 GB beside the heap. With less, a probe can cost a read
of the local disk, and that was not measured. Narrowing stays for a transactor with no disk, or a full one.

## What large runs changed

- A run of 13 billion facts has about 4 GB of filters. An indexer fills 256 MiB at a time, and reads the values again for the rest.
- A new root no longer waits for a large filter. Half a minute of that would slow writes, and one unfiltered run costs three requests a transaction.
- Large merges have a pace of their own, and are never hurried. In one queue they would hold up small merges for hours.

## Wrong guesses

- The first measurement used one load for every size, and showed 0.03 requests at 5 billion. A load amends no closed claim in its first fifth.
- Larger runs alone were expected to be enough. They cut the requests 73 times, and left 90 times those of a small store.

## Still open

- No merge of billions of facts has been run. One is lost if the indexer changes, and starts again.
- A large run that loses a segment is made again whole, and indexing an attribute in one sorts it in many passes.
