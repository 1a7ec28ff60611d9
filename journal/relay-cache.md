# A relay that holds every open claim, and a peer that takes no feed

## The problem

At `9a3851a`, 25 peers and their relay filled an 8-core machine, and a quarter of whole claims came from storage, in up to three
round trips. Each peer followed the whole feed and opened every root, and reached its relay through four thread wake-ups. A peer
with no relay on its machine could not hold the load at all. The read side had 24 caches, most of them there to offset another's cost.

Small runs had hidden this. The density test shows it: 25 peers on each of two machines, 3,000 tx/s and 500,000 open claims.

## What was built

[The manual](../docs/internals/read-path.md) describes the result. These were the choices.

**The relay fills from writes.** A machine reads its coldest open claim once in half an hour, so a cache that fills on demand never
converges. A family enters at birth for no fetch. A new relay finds the recently written families in the runs' own bitmaps, without reading
the log, and fetches neighbours as one range of EAVT. That took the share of claims from storage from about a quarter to 4 to 6%, where the load forces 4.7%, and 99.8% of those take one round trip.

**A family that is absent is loaded at its second write, not its first.** One write in twenty amends a long-closed claim. That is
150 a second against 140 births, so loading each would halve the time that the cache reaches back. This is arithmetic; the other rule was not run.

**Pages, not a ring.** A hot claim is rewritten often, so a log-structured ring would need a fifth of its room free for cleaning. Pages
of 512 bytes waste about 2% of a claim, give an exact order of last write, and let an append rewrite only the last layers. A reader copies
without a lock, and checks afterwards that the family's placement is still the published one.

**The peer takes hashes, not facts.** By the load's own rates, a peer's 5,000 hottest claims get about 500 transactions a second, and
that peer makes 160 reads. Merging them all costs more than the calls that it would save. So each reply lists the keys that changed, an
entry that is listed stays valid up to the old t, and the next read of it fetches only the later layers. The old engine, with novelty
and runs, starts only for a long scan or when no relay answers. One mechanism thus serves both cases.

**The peer's cache stays in the heap.** The plan was one cache, outside the heap, in relay and peer alike. But a peer reads a history
in place, attribute by attribute, and would have had to copy a family out for each access or keep a second cache in front. It holds no
novelty, and the default collector takes about 0.1 of a core for 25 peers. The price is two rules for
"complete up to t": the relay's store is always current, and the peer's entries are current until the news names them. The heap cache of
the direct path keeps its own, older rule.

**A call on the reading thread never waits for a handshake.** A thread that finds no idle connection uses the shared one, and one more is
opened in the background. So there is no queue for connections either.

**Lists.** Homes, relayed lists, late changes and rosters are gone. A cold worklist is now about five calls to one relay, where it was two that
crossed machines. Single values come from the relay's families by copying one entity of each. Bitmaps, spans and the search for single
values stay, in the relay, for closed claims. The density test has too few of those to judge them.

## What the density test showed

All runs were on the same machines, in this order. A and B are the two machines of peers, whose speed changed during the day. Waits are for whole claims, in ms.
[The figures of 0.3.0](figures-0.3.0.md#the-density-test) have more of runs 1, 6, 8 and 9.

| Run | Build | A: p50, p99, cores | B: p50, p99, cores |
| --- | --- | --- | --- |
| 1 | `9a3851a` | 5.3, 4,010, 7.1 | 10.9, 3,750, 7.4 |
| 2 | The first version, `2c752c5`, after a warm-up of only 180 s | 19,100, refused, 7.7 | 21,500, refused, 7.8 |
| 3 | The same, after 240 s. B had the compiler's first tier alone | 27,800, refused, 7.8 | 39, 18,500, 7.7 |
| 4 | Most of the remedies below, after 240 s. B had `9a3851a`'s three compiler flags | 10.4, 745, 7.8 | 0.93, 9.9, 5.0 |
| 5 | All of them. A had those flags, and the host took 0.6 of a core from it. Its relay needed 367 s to load | 10.6, 20,300, 6.7 | 0.99, 17.4, 5.2 |
| 6 | `873a1d4` | 1.8, 11,200, 6.2 | 0.94, 12.0, 4.9 |
| 7 | The same, with [shared files](shared-files.md) | 0.54, 260, 5.2 | 0.37, 5.7, 4.1 |
| 8 | `9a3851a`, with the new writer | 1.3, 1,140, 5.8 | 7.9, 3,980, 7.2 |
| 9 | `1c4f477` | 3.6, 369, 6.5 | 0.94, 12.9, 5.1 |

A run between 3 and 4 is left out, because a fault had put all its calls on the shared connection. Runs 5 to 7 had 20 failovers in their warm-up.

**The targets are missed.** A machine that is slow is full while its JVMs compile, falls behind, and needs minutes to recover. One that is not has a p99 of 9 to 13 ms.
There, own writes are the slowest class, since they are 12% of the claims and carry a round trip of the driver's own.

**Shared files won, and were shipped in the next release.** In run 7 the peers copied open claims, numbers, parties and dates out of their relay's file, and made a tenth to a
quarter as many requests for claims. Its relay also held more closed claims, which flatters it. The plan was to ship the better design. This one lacked rules of access and tests of torn
reads, so it became [the next step](shared-files.md). A peer with next to no cache was timed only on one noisy machine, where it cost about a tenth more.

## What was found on the way

**The first version collapsed, and the cause was the compiler.** With default flags each JVM's C2 thread ran for over four minutes, two
cores for the 25 of them. Until it finished, reads ran in profiled code at about 0.7 ms each, the machine stayed full, and a full machine
starved the compiler. `9a3851a`'s script had hidden this with three flags that limit inlining. One method, the query's seek, took 55 of
146 seconds of a compiler's time, because the whole way to the socket and the later stages had been inlined into it, three times.

| Remedy | Effect |
| --- | --- |
| `Outlined`, at the miss and between a query's stages | In a sample of 25 s no method held the compiler for more than 2.4 s |
| No method profiles in the start-up cache. They came from a demo, and had every peer first compile the code of starting up | Of two machines in one run, the one without them had caught up by its end and the other had not. The machines also differed in speed |
| The first tier of the compiler alone, as a floor | No gain: 1.0 ms a read, and the machine was full |
| Direct buffers and a read that blocks, in place of a socket's streams with a time-out | Netty's TLS engine had allocated a buffer for each record. Calls went from 34% of the peers' time, in first-tier code, to 21% in compiled code, so the two changes are not separated |
| Polls on the reads' own connections | A poll through Netty's loop took about 1 ms, since nothing else kept that code warm |
| Instants in the news | A date within the last million transactions needs no call. Not measured alone |

**Nothing is hot at this density.** A call costs about 150 µs in the peer and 200 in the relay, and a thread's wake-up alone about 150.
The profiles are flat, and their largest entries are system calls and misses in hash tables. So the number of calls and wake-ups decides
the cost, and the work in each hardly does.

| Of 4.97 cores on the faster machine, in run 4 | Cores |
| --- | --- |
| Reading threads, with the driver's own work. A quarter of it is calls, and a fifth Datalog | 2.55 |
| The relay's network threads | 1.20 |
| The relay's feed, lists and collector | 0.37 |
| The peers' polls, timers, collectors and compilers | 0.47 |
| The machines' tunnel | 0.38 |

## Wrong guesses

- That a short path on one thread would cost about what the model's does. The model makes 0.45 calls a read and runs no queries. This makes about 1.4.
- That caching in the peer would spare most calls. The claims that are read most are also written most, and close within minutes, so
  about one request still reaches the relay for each whole claim, histories and queries included.
- That a relay which failed a read should rest for 15 s. A relay that had merely not started yet then kept its peers on storage. The rest
  now follows how long the failure kept the read waiting.
- That a peer could keep a third of its cache, and leave the rest for reading without relays. The comparison with other databases, whose 20,000 claims
  had fitted, became up to 11 times slower. The peer now has all of it, and asks no sieve about a list that is cached.
- That the design would be smaller. Shipped Java in `db`, `index.run`, `feed` and the new packages grew from 15,600 lines to 18,800, some of it for other work. The old
  engine has to stay for scans and for databases without relays.
- An independent review found three ways to a stale answer in the first version, around attributes that lose or gain an index and a giant
  fetched beside a date. All three now have tests.
- A shortcut in the blocking read broke its handshake, and a whole run passed on the shared connection before a test showed it. Falling back silently
  keeps reads working, and hides that.
