# Keeping refusals for good

The replies are [no longer stored](refusals-without-words.md). The keys are, as below. A Java refusal now [takes the next attempt](settling-a-key.md).

## The problem

[Final refusals](final-refusals.md) had three mechanisms: tickets, `attempt`, and dating an HTTP request by its connection. They left three bugs.

- W18: refusals lived in 8 MiB of refs, so a copy that came on a new connection after about 200,000 later ones committed.
- W142: `varve transact` used the time as its attempt.
- S37: the replies, which quote values, lay in refs in clear until their room was needed, which might be never.

W18 shows that no fix fits in bounded room unless clients change. So the room has to grow, somewhere that can.

## Where the keys go

Only the last was built. The others lost by reasoning.

| Option | |
| --- | --- |
| Demand tickets over HTTP | Needs no room, and breaks every keyed HTTP client |
| Facts of the next transaction | Reuses the index, but changes what is exported, signed and read as history |
| A second kind of log record, which the indexer turns into runs | Changes the log, the feed, the catalog and every follower. Indexers are upgraded last, so the writer would need somewhere else meanwhile |
| **A small merge tree that the writer keeps** | A journal in refs, as before, and tables in segments. No released format changes but the backup's manifest. The writer does the merging |

Its jobs have the highest epoch, which no indexer's tombstones reach, so indexers of earlier releases leave them alone. Keepers let a transactor change no other job.

A key's level only rises, so tables can be joined in any order and a repeat is harmless. That made the hard cases short. A backup reads the refs in the order in which keys move. After a `recover`
has put the list back, the writer takes every whole table that the keepers have, since a job's number says how many parts it has.

A key has two 64-bit hashes. With one, 500 million refusals and 10 billion keys would give a false `refused-before` about one time in four. Keys from format 1 have only the first.

Filters have 32 bits a key, since each keyed HTTP write probes up to three tables of each size. Past their memory, the largest tables' are narrowed first.

## Where the replies go

A copy must be told the same for ten minutes, across failovers (W136), and then the values must be gone.

| Option | |
| --- | --- |
| The writer's memory, or a standby's too | Lost in a failover, or when both restart |
| Refs that are overwritten on time | The old value stays in the members' journal files, for as long as those take to fill |
| Encrypt with a hash of the request | Needs no erasing, but a name or a date can be guessed |
| A segment for each batch | Two more syncs for each refusal, and up to 100,000 files |
| **Encrypt in refs, with a key for each 20 s in a segment** | Deleting that file erases them. Replies that leave the journal go to segments that expire at the same time |

## What is left of the three mechanisms

Dating by the connection is gone. HTTP requests are judged by `attempt` alone, and Java calls by tickets alone.

Attempts could serve Java too: a call that hears `refused-before` would try again one higher. That stops every call that has ended. But one that is still waiting would go on to commit after another call's conflict, which
promise 10 forbids. So tickets stay, though nothing of them is stored now. A call that is older than the writer's term, or than its last 65,536 refusals, fails only if the tables have its key. Before, every such keyed call failed.

The calls `tx.transact` and `tx.relayedOffer`, which no peer of 8a3900f3 makes, went too.

## What went wrong

`forbidden` was not final for a copy on a new connection, and is now, for all but an admin. At first its reply was not kept. The simulation's seed 80 then had a copy told other words than the first, so it is kept like the others.

The writer first flushed whenever it had enough pages. With the simulation's one-byte pages, seed 486 then put 170 segments a second, and `segments_misplaced` was never 0 on all keepers at once.
It now flushes once a second at most, unless the journal is half full.

A Java refusal was going to count as one above the highest attempt, to settle held HTTP attempts too. But two Java conflicts would then refuse a documented `"attempt": 1`. It counts as 0, as before.

## Measurements

[`Storm.java`](experiments/refusal-storm/Storm.java) ran against `varve up --transactors 1 --peers 1`, with everything on four cores of a crowded machine. Each figure covers 10 s after 10 s of warm-up, and the
builds took turns. The cores were full, so latencies are rough.

| 2,000 keyed writes a second | Each run |
| --- | --- |
| The writer's processor time at 8a3900f3, s | 10.5, 10.8 |
| With this change | 11.2, 9.7, 10.4 |

| 2,000 clients swap one value, beside 200 other writes a second | Conflicts a second | Others' p50, ms | Others' p99, ms |
| --- | --- | --- | --- |
| 8a3900f3, before its room fills | 5,300, 6,600 | 17.6, 6.8 | 131, 96 |
| Paced by bytes alone | 10,400 | 52.8 | 173 |
| **5,000 a second, in batches of 128** | 4,500, 4,000 | 5.7, 10.4 | 37, 158 |

With no storm, for 3 s, those other writes had a p50 of 3.2 and 5.8 ms, and 2.0 at 8a3900f3. So on full cores a storm still slows them, about as it did.

The first build kept the old pace of 2 MB a second. A refusal now takes far fewer bytes, so clients that retry at once came back twice as fast, 1,400 at a time, and other writes queued behind them.
The cap and the smaller batches were added together, and not measured apart.

A rolling upgrade from 8a3900f3 ran under 5,656 refusals and 1,128 commits. Afterwards every copy got a conflict, and none was `refused-before`. A value that lay in clear in all three journals was gone from them.

The largest store that was tried had about 160,000 keys. The bound on the filters' memory is tested only by shrinking it, in `RefusalsTest`.
