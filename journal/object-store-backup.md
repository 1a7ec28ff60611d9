# Backups in object stores, continuously

## The problem

A backup went only to a folder, held only its newest moment, and reread all of itself on every run. A restore replaced every credential.
The aim is to lose at most 5 s with a whole region. Options without a figure were reasoned about and not built.

## One writer, with no lock

A bucket has no lock and no rename. Of the conditional writes, only put-if-absent behaved alike in MinIO and SeaweedFS.

| Option | Verdict |
| --- | --- |
| Replace one manifest with `If-Match` | One of those servers lets it succeed on a missing key |
| An epoch file, and manifests named by epoch | A stalled writer's late manifest is the newest until its successor publishes, and may name pieces that the successor has deleted |
| **One numbered chain, where a new writer repeats the newest manifest** | Chosen. That takes the number which the old writer needs next |

Old manifests are deleted, so a writer that stalled for long finds its number free again. It therefore lists the manifests after each put.
Each new writer also puts its first manifest twice, and refuses a server that accepts both. A folder keeps its lock, and needs neither.

A stalled writer can also wake in the middle of deleting. Putting the epoch in each piece's name would make that safe, but an interrupted first backup could then not be continued.
Instead it lists the pieces, reads the catalog from a quorum, and confirms that it is still the writer, in that order. A job that has left the catalog never returns to it.

## What a running restore needs

| Option | Verdict |
| --- | --- |
| A restore writes a pin | It needs the right to write, and a dead restore needs a lease |
| A restore starts again on a newer manifest | It would check a large run again after each merge |
| **Keep dropped pieces for six hours** | Chosen. That is twelve times the aim for a restore |

The price is space: six hours of merged-away runs, and for a nightly backup those of the night before. A manifest that a later one only adds to is deleted at once, so following does not pile them up.

## Following

Copying a large merge can take an hour, and the log cannot wait for it. So one task seals the newest log every second, and another moves the backup to a new catalog.
They take turns only to publish. The second seals the log after its catalog anew, which costs a little upload and spares cutting a stretch in two.
Each shipment rereads the last transaction that the backup has, so another history is never appended to it.

Each run of a backup rereads 32 old pieces at random, where it read all. A cursor would cover them sooner, but needs state. `verify --backup` still reads everything.

Pieces are fetched whole and kept in a small cache. A range costs as much as a few megabytes do, and whole files let encryption be a wrapper around the store.
That wrapper is one call to the JDK's AES-GCM. Tink would add key rotation, and three more libraries.

## An earlier moment

The backup holds all history, so no older manifest is needed. A restore keeps the runs that end in time, and appends the rest of the log for the new indexer.
Cutting the spanning run in the restore itself would spare the log group that backlog. It was not built.
The ids to skip still come from the whole backup, since applications have seen the later ones.

## Figures of the first version

One run of each, with [drill.sh](experiments/backup-drill/drill.sh): the standard load, encrypted, to SeaweedFS on loopback. Every node, the driver and the store shared three cores.

### Following

The driver offered 3,000 transactions a second for 140 s, and about that many committed. Then every node and the follower were killed.

| | |
| --- | --- |
| Lost by the restore | 1.5 s |
| Lag after the follower's first 45 s | Median 2.2 s. **Two of 141 samples were over 5 s**, and the worst was 8.6 s |
| Lag in those first 45 s | Nothing was shipped for over 15 s, and then it was up to 9.1 s |
| The follower's processor time | 27 s |
| The restore, with 358,000 transactions not indexed | 28 s. The new cluster took a write 105 s after `up` began |

So the aim of 5 s was missed at times. The cause was not found: the cores were crowded, and it has not been tried with cores to spare.

### Restoring

| Facts | Bytes | First backup | Restore | The restore's user time |
| --- | --- | --- | --- | --- |
| 1.8 million | 38 MB | 7.4 s | 14.7 s | 35 s |
| 17.8 million | 392 MB | 27.9 s | 48.1 s | 98 s |

Checking took about 30 of those 48 s. The slope is 2.1 µs a fact, which makes **2.9 hours for 5 billion facts on three cores**, against an aim of 30 minutes.

The rest is arithmetic. Five billion facts are 110 GB. A restore fetches that a little over twice, and sends three copies, which takes a 10 Gbit/s link about 5 minutes.
Each of 38 keepers writes 9 GB, which takes under a minute. The processor time would fill 32 cores for 10 minutes.
But one run is checked on only four threads, and one of 3.2 billion facts would keep them busy for about 40 minutes. Meeting the aim takes checking a run by ranges.

## Shipping that waits for nothing

The first version shipped every 2 s, and four things could hold it up.

| It waited for | Now |
| --- | --- |
| Every old manifest to be read, at its start | The update reads them |
| Expired manifests to be deleted, in the update's turn | They are deleted outside any turn |
| The update to replay all the log after its catalog in its turn, at the bulk copy's rate | The update stops where a shipment ended, and compares two tree roots. In its turn it takes over the later stretches as they are |
| A rest after each 32 MB of a backlog, while the first update read the same backlog | It does not rest, and the update starts once it has caught up |

I guessed that these caused the 15 s with no shipment. They did not. With everything on three cores at 3,015 tx/s, a follower got 6 to 11 s of processor in 30 s.
Old and new alike then shipped after 22 s or never, and **none came within 5 s**. A JVM that is starting needs that much.

`drill.sh` now lets the follower and the store come first. That starves the cluster, which then committed only **about 1,600 tx/s**. Six followers ran for 30 s each, old and new in turn, and each made one update.

| | Old | New |
| --- | --- | --- |
| From its start to a lag under 5 s | 9, 7 and 4 s | 8, 5 and 6 s |
| Mean lag after that | 2.1, 1.5 and 1.5 s | 1.6, 0.9 and 1.4 s |
| Worst lag | 5.5, 2.9 and 2.9 s | 3.3, 2.3 and 4.3 s |
| Processor time | 21, 18 and 26 s | 26, 24 and 31 s |

Then every node was killed. The restore lost 0.9 s. Its 349,898 new transactions, and the 7,692 answers given before the fork, agreed with what the driver had been told.
The changes were not timed one by one, and 3,000 tx/s with cores to spare is still untried.

## Checking by ranges

| Step | Before | Now |
| --- | --- | --- |
| Checksums | Every file was fetched for them, on two threads | They are checked when the content is |
| A run | Four threads | Ranges of keys, on every core |
| Finding the used ids | The log was fetched and replayed again, on one thread | Part of checking the log |

A range proves the extents that start in it, and seeks the rows that an earlier extent has in it. Extents that share a key stay together, so ranges need no comparing with each other.
Storing still fetches each file a second time. Storing during the check would spare that, but a damaged backup would then leave half a cluster.

With [restores.sh](experiments/backup-drill/restores.sh), old and new in turn. The store and three storage nodes shared the restore's three cores. The small size has only two pairs: the third was cut short.

| Facts | Bytes | Old, s | New, s | Old user time, s | New user time, s |
| --- | --- | --- | --- | --- | --- |
| 2 million | 51 MB | 15.5, 11.8 | 14.7, 12.3 | 36, 27 | 34, 29 |
| 20 million | 524 MB | 50.7, 44.0, 44.1 | 42.7, 41.9, 45.6 | 99, 73, 79 | 88, 78, 89 |

**On three cores that is no gain beyond the noise**, since four threads filled them already. The slope is 1.7 µs a fact, or 2.3 hours for 5 billion.
The change is for more cores, [where only the new code was timed](#a-restore-on-32-cores). Processor time is about 3.3 µs a fact, which would fill 32 cores for 9 minutes.
Checking the log took 12 s against 6 before. It now comes first and so may bear the warming of the cipher, but that was not profiled.

Five billion facts are 131 GB. The restoring machine receives that twice and sends it three times, and the check comes before the sending. So its link carries four times the backup in a row.

| Limit | Time for 5 billion facts |
| --- | --- |
| A link of 10 Gbit/s | 7 minutes |
| A link of 145 MB/s | 60 minutes. The aim needs 2.3 Gbit/s |
| 38 keepers that each write 200 MB/s | 1 minute |

A run's full-text index is still checked on one thread.

## A restore on 32 cores

`862309bf` ran on an idle 32-core AMD EPYC virtual machine. SeaweedFS 4.18, the restore and three storage nodes shared it and its one disk.
The backup was encrypted, and small enough to stay in the page cache.

```sh
bash journal/experiments/backup-drill/restores.sh "$PWD/scratch/restores" 150000000 28400 . . .
```

| Three runs each | `--facts` 15 million | 150 million |
| --- | --- | --- |
| Facts, with the transactions' own | 17.8 million | 177 million |
| Bytes | 392 MB | 3,929 MB |
| **Restore, s** | **18.0, 18.8, 18.8** | **54.9, 54.4, 59.0** |
| Checking the log | 9, 9, 8 | 25, 23, 23 |
| Checking the indexes | 3, 3, 4 | 11, 10, 11 |
| From then until storing starts | 2, 2, 3 | 3, 3, 3 |
| Storing | 2, 3, 2 | 12, 14, 19 |
| The restore's own processor time, s | 117, 113, 129 | 488, 492, 499 |

The slope between the medians is 0.27 µs a fact, or 98 MB of backup a second. A straight line gives **23 minutes for 5 billion facts**, and 26 from the steepest pair of runs.
The aim is 30. That is 33 times the largest size that was run, so it is an estimate. It leaves out the start and warming of the restored cluster.

The bottleneck here is checking the log, during which only 2 to 4 cores were busy. One thread checks each stretch, and stretches merge until they have 1 GiB of transactions.
A larger store has more of them, so this part should grow more slowly than the line. Splitting a stretch would help stores of this size, and was not tried.

| Limit, for 131 GB | Time |
| --- | --- |
| The restore's 2.8 µs a fact, on 32 full cores | 7 minutes |
| Its link, at 10 Gbit/s | 7 minutes |
| Its link, at 1 Gbit/s | 70 minutes. The aim needs 2.3 Gbit/s, and loopback hides this limit |
| Three keepers that each write 200 MB/s | 11 minutes, after the check |
| An object store that gives 200 MB/s, since all is read twice | 22 minutes |
