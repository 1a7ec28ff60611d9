# This release on 5 billion facts

## The question

The new read path has only been run on 400 million facts, and [on 77 cores](seventy-cores.md) its peers did not keep up. So 220 cores are not yet due.
But the store's size is a question of its own, and one machine cannot answer it: three copies take about 400 GB.

- Does an ordered import of 5 billion facts finish, with zones, and how near to 40 minutes?
- Does the writer hold 3,000 tx/s on that store, straight after the import and after a restart?
- What do reads cost when the relays can hold only a tenth of the closed claims?

The smallest cluster that holds the store has about 90 cores. Three machines of peers are added after the import. More follow only if those hold their share of the full load.

## The answer

**The store, the writer and a zone's loss hold at this size. Peers at the full load's density do not, so no more were added.** The import took 103 minutes.

## Method

The import had 48 virtual machines with 91 cores, in three zones, and the reads 109. It cost about 205 core-hours. A round trip took about 2 ms, through tunnels that use the machines' cores.
Every figure is from one run, with default settings. The import and the storage nodes ran 862309bf. Everything else was then started on eeb1fb5e.

| Role | Machines and cores |
| --- | --- |
| Log; segments | 3 of 2; 39 of 1 |
| Transactors | 2 of 8 |
| Indexers. After the import, two of these machines ran relays instead | 3 of 8 |
| The importer, and then the writing peers | 1 of 6 |
| Peers, called A, B and C after their zones. Zone c had no relay | 3 of 6 |

```sh
hosts.sh ADDRESS import --facts 5000000000 --open-claims 500000
ALL='--facts 5000000000 --uniform-closed --start-at …'
hosts.sh ADDRESS density s1 $ALL --peers 32 --warmup 200 --seconds 80
hosts.sh ADDRESS density s2 $ALL --peers 14 --warmup 160 --seconds 150 --fault writer:kill:120:5
hosts.sh ADDRESS floor density f1 $ALL --peers 14 --warmup 60 --seconds 30
hosts.sh ADDRESS density z1 $ALL --peers 14 --warmup 150 --seconds 80 --lose-zone a:40
```

Two things make the reads worse than in a settled cluster. The merge of the import's runs went on throughout, on about four cores. And each relay had 24 GB of free disk, where the manual asks for 128.

## The import

It saved 227,292,768 transactions in order, in 6,152 s, with no failover. With the transactions' own facts that is 5.91 billion. The keepers then held 11 or 12 GB each, or 26.5 bytes a fact in one copy.

| Fifth of the import | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Million facts a second | 1.47 | 1.02 | 1.06 | 0.78 | 0.76 |

The writer was the busiest node in every sample, with 21 to 29% of its machine idle, and no indexer's was half busy. The guess was that the serial stage would limit it, as on one machine. It was only 34 to 47% busy.
By the time that the rate had fallen, the writer's cache was full, and it loaded about 1,000 families a second from storage. Its old-generation collections grew from 14 to 24 s, on most of a core.
The host took up to 7% of its time. Which of those slowed it was not separated.

Both transactors were then stopped for the new build, 20 s after the import. Neither started from a file of its own. The writer wrote at once and was warm after 164 s, and the standby after 202 s.
So the cold writer was not under load here. The relays loaded 7.6 GiB each from storage in 89 and 129 s, also with no load.

## Reads and commits

Every run had 3,000 tx/s, and offered each peer 160 reads a second. Cells are for A, B and C.

| | Claims refused | Claim p50, ms | p99 | µs in the call | Cores of 6 | Taken by the host |
| --- | --- | --- | --- | --- | --- | --- |
| `s1`, 96 peers | **17%; 26%; 13%** | 84; 15,991; 2,802 | Refused | 523; 673; 552 | 5.5; 5.6; 5.5 | 0.3; 0.4; 0.4 |
| `s2`, 42 peers, before the kill | None | 4.3; 2.6; 3.2 | **53; 14.7; 15.6** | 479; 394; 390 | 2.4; 2.1; 2.1 | 0.9; 0.1; 0.4 |
| The yardstick, 42 peers | None | 3.9; 1.7; 1.9 | 41; 8.7; 9.0 | | 1.8; 1.2; 1.2 | 1.5; 0.0; 0.2 |
| `z1`, 42 peers, before the loss. B and C | None | 2.7; 2.2 | **12.4; 11.5** | 431; 347 | 2.3; 1.9 | 0.1; 0.1 |

- In `s1`, 12,700 of 15,360 reads a second were answered. The peers' machines were full, and the relays' used 4.3 and 5.9 of 8 cores. Peers made 0.00 calls to storage for each read, so they no longer blame healthy relays.
- With 42 peers the p99 was 1.3 to 1.7 times the yardstick's, where the aim is 1.25. On B and C, Datalog's p99 was 19 to 23 ms, and history's 32 to 42.
- Relays asked storage about once for every five reads in `s2`, and more than twice as often in `s1`.
- No timed commit failed. The p99 was 14.5, 15.7 and 20.7 ms in the three runs, before their faults. Commits never stopped without a fault in those four minutes. At most 450,000 facts were unindexed.
- The transactors' longest safepoints, up to the end of `s2`, took 129 and 191 ms. When they came was not noted.
- The time until a commit is visible could not be judged, since the drivers trust their clocks.

## Faults

| | Writes resumed, s | Full rate, s | Reads on B and C |
| --- | --- | --- | --- |
| The writer killed. It was warm again 3 s after its start | 0.77 | 0.77 | None failed |
| Zone a lost: the writer, a log member, 13 keepers, a relay and A | 1.42 | 4.5 | None failed. The p99 was 338 ms for 5 s, and then 1.03 times that before |

The writing drivers went on sending own-write reads to A's lost drivers, and counted those 8,898 as failed.

Without that zone, the audit found all 2,459,993 transactions of these runs in the log, once each and in order, and held 6.9 million answers against it. A's answers were checked only as they came.
The imported store was not put through `verify`.
