# A relay that restarts from a file, or from another relay

## The problem

Every start of a relay read all open claims from the runs, at 45 processor seconds a GB. Under load, misses took the cores that loading needed, and [cold relays stayed cold](bugs/C157-cold-relays.md).

## Options

| | |
| --- | --- |
| Reopen the file in `/dev/shm` | A kill can tear it, and a reboot loses it. Not built |
| Save what changed, as the [transactor does](warm-file.md) | Less to replay. But a family that is dropped and then written leaves an old record that passes every checksum. Not built |
| **Save everything, in chunks that each say what they cover** (kept) | The cache need not stand still, and the same chunks serve another relay |
| Answer while restoring | The store would be behind the relay's t, and every read would have to know how far. Not built. Peers use another relay meanwhile |

A chunk names its database, the t up to which it is complete, and its last transaction with that one's instant. The log is replayed from the lowest t, on all cores, and
must have each of those instants. A family passes over a transaction that it has already. Any doubt empties the store, and the next source is tried.

An instant is weaker than a hash of the log. It would not tell apart two imports with the same dates, into copies of one cluster's disks.

## Measured

The store is `quick`, with about 300,000 families in 0.6 GB before packing. Times are a whole process's, from its start, on five cores of a machine with a load average near 100.
A start costs about 3 processor seconds by itself, and compiling 3 to 12 more.

| Source | Processor seconds, each run | Seconds for the cache |
| --- | --- | --- |
| The runs, before | 42.7, 49.2 | 18, 61 |
| The runs, each block read once | 33.5, 36.1, 39.9 | 9.5, 16, 28 |
| The same, compressing less, and with the fix to `LargeBlocks` | 31.9, and 50.6 with the calls to itself | 12, 14 |
| Two relays that divide the runs, on the same cores | 33.5 and 32.1; 31.2 and 32.1 | 30, 17 |
| Another relay | 11.6 | 5.7 |
| Its file | 11.5, 9.3, 8.5, 9.8, 9.1 | 5.4, 2.0, 2.1, 2.4, 2.4 |
| Its file, and 125,000 transactions | 19.8, 16.4, 15.7 | 7.1, 5.4, 5.2 |

On a quiet 32-core machine, `acdb20f8` and `276c337c` ran in turn on one growing store of 40 million facts, with two cores for each relay. This was before relays divided the work.

| Runs 1, 2, 3 | Before | After |
| --- | --- | --- |
| Loading with no reads, s | 28, 32, 35 | 19, 22, 24 |
| The cache, MiB | 1,053, 1,221, 1,388 | 773, 888, 1,002 |
| Failed reads of 128,000, in the 32 s after all relays were wiped | 33,794, 47,107, 43,777 | 39,926, 23,447, 40,340 |

The last row shows no gain. Neither build was warm in those 32 s, and the peers had had only 20 s to compile.

## Loading from the runs is still dear

**The aim was 5 processor seconds a GB, and it takes about 28,** judging by how the times above grow with the store. The guess had been that most of the cost was waste: blocks decoded many times,
and hints written to a shared table that no peer read. Removing both gained a third. The rest is flat. Decoding blocks is a fifth of it, compressing another,
and the network nearly a quarter.

Taking a packed family from another relay costs the loading threads a twelfth as much. So **relays that are cold together divide the work.** Each loads its own stripes of 4,096 families, and then asks the
owners for the rest. Nobody waits: what an owner lacks is read from the runs. With two relays, each read 130 MB from storage in place of 240, and its loading threads took 11 s, where they had taken 17 to 20 in the builds of the second row.
The whole process gained nothing at this size, because it compiled more. More relays and a larger store should gain more, which has not been measured.

Families are loaded by how recently a run touched them. A merged run that reaches further back is searched from its highest family down, until 32,000 have had next to no recent one.

## The first calls

A relay that had its families still took 700 to 1,000 µs for each of its first 5,000 calls, against 90 later. It now reads from itself through its own socket, 20,000 times or for 4 s, before it says that it is warm.

| A peer's first 5,000 reads, µs each | Without | With |
| --- | --- | --- |
| The relay's network threads | 217, 316 | 158, 142, 174 |
| Its whole process | 754, 838 | 824, 934, 858 |

A third run without was lost to a fault in the measuring program. So calls are quicker, but the rest of the process is as busy as before, and **they are not yet as quick as later ones.** It costs 10 processor seconds. Queries and dates are not rehearsed.

## A large file

On a real machine a relay took 44 s to read 5.9 GB and 2.5 million families. [A small program](experiments/relay-restore/) had the same pace with a million made-up families in 2.1 GB.

It was one thread, and most of its time was the kernel's. The disk alone gives that file in 3.1 s, and a second pass over memory that was already in use took 3.3 s in all.
The first pass touches new memory for the cache, for the heap's garbage and for the system's copy of the file. On this virtual machine a first touch cost 0.6 to 4 ms of processor a MB.

Each row adds to the one above. They ran in turn, three times, with the file not in memory, on four cores of a shared machine at a load average of 16 to 50.

| | Seconds | Processor seconds | Of those, the kernel's |
| --- | --- | --- | --- |
| As it was | 17.6, 16.1, 16.7 | 22.8, 20.7, 21.2 | 15.2, 13.5, 14.0 |
| What has been read leaves the page cache | 9.8, 9.3, 8.1 | 14.4, 13.6, 13.1 | 7.5, 7.1, 7.0 |
| Other threads read and decode, 16 chunks ahead | 7.5, 7.2, 7.1 | 18.1, 16.7, 17.7 | 9.4, 8.9, 8.8 |
| They also touch the cache's new pages (kept) | 6.4, 6.1, 6.5 | 17.7, 17.0, 17.4 | 8.8, 8.6, 8.7 |

**By proportion the real file would take about 17 s, and the aim is 10.** That was not run. The one thread that puts families now takes 5.7 to 5.9 s, against 2.6 s on a second pass.
New slabs are still reserved under the store's lock, which is the next suspect. The price of the change is that a second restart before the next save reads from the disk again.
