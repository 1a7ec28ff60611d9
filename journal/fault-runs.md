# Fault runs on real processes

The simulation checks the protocol. These runs check what it cannot: threads, sockets, TLS, real disks
and a cold JVM under the full load. No run showed a lost transaction or a wrong answer. Up to release 0.2.0 they found one
false promise in the Javadoc, three ways for a new writer to drown and one for disks to fill, and left one hang unexplained, which has not come back.

## How the checker is built

**No search.** A general linearizability checker searches for an order, which is hopeless for ten million
calls. Varve numbers its transactions, so the checker only has to show that this order is legal and
agrees with real time: a sort and some binary searches. Claims and contended registers share one model, a
number that each write swaps for an unused one. This was reasoned; no searching checker was tried.

**One clock.** All clients are in one process, with embedded and HTTP peers. Clients on several machines
would need causal tokens in place of real time, and would check less. The price is that no fault kills an
embedded peer; HTTP peers are killed. Dates to ask about come from the database's own instants, so they
straddle its present whatever the clocks do.

**In memory.** A streaming checker would be harder to read and to share. The hour fits on one machine.

**A wrong first measure of failover.** It was the longest gap between acknowledgments on a peer. Some
trials then came out shorter than the 700 ms lease: a late acknowledgment of a write that the old writer
had saved cut the gap in two. The measure is now the time from any moment until a new write sent after it
is acknowledged. Rows marked "gap" below were taken before that, and can flatter by up to about a second.

**Lists.** A worklist spans claims, so its number is a digest of the listed claims and their versions. The checker
works out that digest from the final log.

## A review of the harness

Three changes to the harness had been made by its author after failures. They were reviewed separately, by reading.

| Change | As strict as before? |
| --- | --- |
| Waiting for a new node before `member replace` | Yes. Every exit still fails the run, and so does a node that never starts. It steps round a race that remains on one machine: the command starts a second process for a node that is only just starting |
| Timing until a write sent after any moment is acknowledged | Yes: a new write cannot be acknowledged before the next acknowledgment, so it is never below the gap. It had two holes, now closed. A retry that only fetched its reply through another peer could end a stop, and a stop that only one peer saw was not listed. It still shows when writes resume, and not when the rate does |
| A limit on the time for an HTTP reply's body | No. A live peer that hung in mid-reply used to fail the run, and now counted as silence. Each case is now logged, to be matched with a fault on that peer. No run since has had one |

The review also added Datalog reads, each transaction's user to what is compared with the log, a thread dump for any call
that waits a minute, and a lock that keeps the check from starting beside the load.

## The machines

Virtual machines with at least 2 ms between them, whose traffic passes through tunnels that use their own
cores, and whose fsync takes under a millisecond. Processors vary by up to 2x. Each figure is from one run.

| Set | Machines, with cores |
| --- | --- |
| Large | 3 log members that keep segments (3), 4 more keepers (2), a spare (3), 2 transactors (4), 2 indexers (3), 2 relays (1), 2 HTTP peers (2), clients (8). The first hour had 7 keepers and no spare |
| Small | 3 storage nodes (2), 2 transactors (4), an indexer (3), a relay with an HTTP peer (3), clients (8) |

The load offered was 3,000 standard transactions, 100 swaps and about 1,250 reads a second, on 21,000
open claims, from an empty database with default settings. Clients hold at most two seconds of writes, so
an outage lowers the total.

## The hour

Large set, `6be4a6a`: 60 minutes of about 310 faults. They came from two seeded lists that ran side by side, one for
processes, disks and clocks and one for the network and power. Each lasted up to 25 s, so many overlapped.

| Fault | Times |
| --- | --- |
| Killed; paused. Every role had both | 59; 60 |
| Partitions, of which one-way | 54, 14 |
| Loss of up to 30%, delay of up to 400 ms, or reordering with duplicates | 24 |
| Power lost on one storage node; on all of them; on every server | 31; 3; 3 |
| A full disk; a slow one | 25; 15 |
| A clock jump of a second to a year, either way | 26 |
| A byte flipped in 8 segments; in the log | 6; 3 |
| An empty disk; an old one | 3; 3 |
| A log member restarted while the writer was paused, which then woke deposed | 4 |
| A log member's machine destroyed, and replaced by the spare | 1 |

**The check was clean.** The log ended with 10,224,018 transactions, an average of about 2,800 a second, and 4.3 million reads were
answered, 326,000 of them Datalog. No promise was broken, no process exited, no call waited a minute, and every peer worked at the end.
No operator acted but for `varve member replace`, which took 5 s.

- Writes stopped for over 8 s 21 times. The longest was 40 s on the embedded peers and 55 s on an HTTP peer. In it every server lost
  power, a partition followed, and then one log member was paused, one came back on an old disk and the third lost power again.
- The writer was killed straight after the two empty disks and the three flips on log members. It was meant to be after the old
  disks too, but each of those came with a second member paused, and no transactor was writing to be killed. A new one had to be elected all the same.
- One flip in the log was reported, and mended in 0.1 s. The other two were in the newest file of a stopped member, which caught
  up without a word, probably taking them for a torn tail.
- One old disk was put back onto a full one, which left 43 empty segment files. The keeper reported them as damaged.
- Disks were up to 7.3 of 8 GiB full at the end.

## Twelve dense minutes on a later commit

Small set, `0b2dfe4`, which has a shorter queue in the writer and ZGC. About 100 faults came in 12 minutes, one every 7 s, of
every kind above but the lost machine. The empty disk fell due during a power loss, and was inflicted five minutes later.
It, the old disk and the flipped log were each followed by a kill of the writer within 3 s.

The check was clean, on 1,783,267 transactions and 832,000 reads. No process exited, no call hung and every peer worked at the end.
Writes stopped for at most 27 s on the embedded peers, and 55 s on the HTTP peer, whose process was among those killed.

## Twenty minutes with reads through relays

`8821361`, on 3 storage nodes (2 cores, 8 GiB of disk), 2 transactors (4), 2 indexers (3), 2 HTTP peers (3) and the clients (8). The last three
machines each had a relay, whose metrics showed at least 580,000 orders for histories and 35,000 calls to each other. The HTTP peers got at least
12,000 lists from them. No metric counts manifests alone. About 290 faults came in 20 minutes, from three seeded lists. It took 18 core-hours.

| Fault | Times |
| --- | --- |
| Killed; paused. Every role had both | 72; 66 |
| Of those, relays | 21; 17 |
| A relay alone, and not its machine, cut off from storage; the transactors; the other relays | 22; 14; 20 |
| Partitions, of which one-way; loss with delay | 29, 11; 9 |
| Power lost on one storage node; on all | 7; 3 |
| A full disk; a slow one; a clock jump | 9; 9; 18 |
| A byte flipped in 8 segments; in the log | 3; 3 |
| An empty disk; an old one | 2; 2 |

The writer was killed 2 s after each start on a flipped log or an old disk, and after one empty disk. After the other, none was writing.
The node reported only two damaged segments and no damaged log, so this run says little about repair.

**The check was clean**, on 3,309,096 transactions and 1.7 million answered reads, 132,000 of them Datalog. No process exited, no call hung
and every peer worked at the end.

**But writes stopped for 366 s.** The next longest stop was 32 s. The 5 minutes for which a replaced run is kept started again with each
indexer's term. Nine terms began within seven minutes, so nothing was deleted, and all three disks filled. The last term's collector then
freed two thirds of each, and writes resumed with no operator. In four minutes of that stop no read of the newest basis failed. The 20 kills of the writer
that were to follow fell within it, so failover was not measured. Since `bb0d053`, jobs that are already dead when a term begins wait only 10 s.

**The simulation broke promise 4** in one of seeds 1 to 10,000 on the same commit, seed 388. A writer stopped just after a commit, and its successor took
promises within 20 ms and was cut off. All five members held the transaction and none could prove it committed, so a read of the log failed after 5 s
without a writer. A writer now tells the members of its last commit as it ends. A test of that order of events fails without the change, and with it the 10,000 seeds
pass on `4658c18`. The gap remains for a writer that dies or is cut off at the moment of a forced takeover. Closing it needs a new field in the members' reports,
which a rolling upgrade would have to allow for. With the change, on `9430987`, `bin/faults run` passed its three rounds and 707,190 transactions.

**The repeat on `bb0d053` was clean, and writes stopped for at most 20 s**, on 4,146,910 transactions and 1.8 million answered reads. It had the same
sizes of machine, load and seeded faults. The first ten minutes' list of network, power and slow-disk faults had not been kept, so it was rebuilt from the counts above
and the nodes' logs, with one more loss of power. The second ten minutes' list was replayed 8 s late. Eight indexer terms began within nine minutes. The nodes' data reached 3.4 GiB of each 8 GiB
disk during the faults, and 5.2 GiB when the load ended, five minutes into the last term. Seeds 1 to 10,000 pass, and the collector's new test fails without the change. It took 17 core-hours.

**But 9 of the 20 kills of the writer that followed missed 2 s**, with a median of 1.7 s and a worst of 3.5 s on the slowest of four peers. No read failed. There were 30
takeovers: ten times the restarted transactor replaced a live successor, 4 to 8 s after that had begun to write. Seven of the nine long stops were at those. This is not fixed, and its cause was not established.
Each came within about 4 s of the restarted transactor's start. One lead, from reading and not tested: a hail whose TLS handshake outlasts its 500 ms, as a new JVM's may,
fails as `unavailable`, just as a refused one does. `Lookout` then reports the writer gone, which cuts its lease from 700 ms to 233 until it next renews. The other is that a successor
only seconds old stalls for a whole lease, which does no harm until there is a standby again.

## Release 0.3.0, on one machine

The read path, takeovers, repair and revocation had all been rewritten. These runs shared a 32-core machine whose load average ranged
from 15 to 170, so **every time below is noisy**, and so is the number of refusals. Each node but the first run's was told that it had 10 GiB and 4 cores.

The harness was first read against the manual. It had one relay, so no peer ever turned to another, and nothing showed that reads went through it.
It now has two, and pauses, kills and cuts off each. It also checks a subscription, kept checkpoints, `varve verify`, a revoked token,
and that a connection's basis never goes back. No existing limit or check was loosened.

### The last run

`bin/faults run --seed 6 --rounds 2 --writes 1000 --reads 1500`, at `a0e5aed1`, for 9 minutes. Each of its two rounds had:

| Fault | Times a round |
| --- | --- |
| A storage node, the writer, an indexer, a relay and the HTTP peer: killed; paused | 1 each; 1 each |
| One relay paused and the other killed; a relay cut off from all but its peers while the writer was killed | 2; 2 |
| An empty disk, an old disk and flipped bytes, each followed by loss of the writer | 1 each |
| One keeper frozen for 9 s, and the other two emptied in turn on the cluster's word | 1 |
| Everything killed; a storage node replaced; a peer started beside a lone member whose disk predates a revocation | 1 each |

The race of a held-up attempt against its own conflict was begun every 2.5 s throughout. The log ended with 502,536 transactions, and 816,501 reads were
answered, 71,475 of them Datalog. Another 41,868 were refused or got no reply. Embedded peers turned to the other relay 48 times, and to storage 52 times. Writes stopped for at most 24 s.

| Promise | Held? |
| --- | --- |
| 1, 2, 3, 5, 6, 7, 8, 9, 10 | Yes: the checker reported nothing |
| 4 | Not checked by this run. See the failover runs below: **once yes, and once no** |
| 11 | Yes: no process exited, no call hung, and every peer worked after each fault |
| A node said to be spare is spare | Yes, against the disks, all 6 times |
| Peers return to their relay | Yes, the HTTP peer after every fault |
| A subscription gives each transaction once, in order | Yes, 502,252 |
| Checkpoints stay true, and the disks are sound | Yes: `varve verify` found nothing, with 104 kept checkpoints |
| A revoked token stays revoked | Yes, both times |

Seeds 1 to 2,000 of the simulation broke no invariant on the same commit.

### The other runs

| Commit | Run | Transactions | Reads answered | Result |
| --- | --- | --- | --- | --- |
| `ddc1dd1` | 2 rounds of the old harness | 306,673 | 416,484 | Clean |
| `e8eb8670`, with the new harness and the first fix | 1 round | 296,893 | 443,082 | Clean. `verify` named three of the flipped segments, and then passed |
| `732ea5e2` | `--spare-storage`, 4 rounds | 212,061 | 229,763 | **133 reads at a known basis failed** |
| `732ea5e2` | `failover`, 4 trials of each kind | 152,437 | 166,237 | Clean |
| `cadff30f` | 1 round | 553,815 | 456,859 | Clean. `verify` passed at its second try, which the harness allows after flipped bytes |
| `a0e5aed1` | 1 round | 117,584 | 206,392 | Clean |
| `a0e5aed1` | `failover`, 3 trials, at a load of about 110 | 173,090 | 201,356 | **284 reads at a known basis failed** |
| `a0e5aed1` | The same again, as the load fell from 50 to 26 | 114,500 | 122,911 | Clean: no read failed |

No run had a wrong answer or a lost transaction. The worst stops for a killed, paused and cut-off writer were 0.4, 1.4 and 1.3 s in the last of these,
and 4.0, 2.0 and 3.1 s in the one before. At `732ea5e2` they were 5.3, 1.4 and 1.4 s. That 5.3 s began 2.7 s before its kill, while relays also missed
their polls, so it was probably the machine.

### What these found

1. **A revoked token came back.** A node that had just started took the first list of revocations that any member gave. With two members down and the third
   on an old disk, a peer accepted a token for which `revoke` had printed "Revoked". It was found by reading, and the harness then showed it. A node now waits for a current
   member or a majority (`5b3c09ea`, `AccessWatchTest`). Two gaps are left. Storage nodes still believe a lone member, or `recover` could not reach the last one. And a
   majority may be one old disk and one member that was down for the revocation.
2. **A peer stayed with a mute relay for 6 s**, and so refused its newest basis. Seeds 2823 and 2869 of `732ea5e2` showed it, of 3,800 run before the fix. The first poll after a return
   waits 3 s, one early reply to another call excused it, and the next poll waited 3 s again. Only a recent reply excuses it now (`a0e5aed1`).
3. **Not mended: a peer that falls back on storage refuses reads when the machine is starved.** Its cache is cold, and its queue to a keeper sheds reads as `overloaded` at once,
   where a relay's refusal is retried for 5 s. Worklists time out. In the `--spare-storage` run this came in one of eight losses of both relays, and eight more reads timed out while a relay was cut off. In the
   failed `failover` run nothing had hurt the relays: they missed their 400 ms polls from before the first kill, a peer left both, and the failures fell in the 20 s after that kill. The clean
   repeat shows that it depends on load, and does not cancel it.

### Not exercised on real processes

Power loss, full and slow disks, lossy networks, wrong clocks, five log members and schema changes, which the simulation has. Killing or pausing an embedded peer. Revoked
certificates, exports, `recover`, `handover` and a peer's `/health`, under faults. The full 3,000 transactions a second, a large store, and relays with full caches.
Once a storage node has been replaced, a relay learns its address from the cluster, so its cut is only partial. `--spare-storage` was not repeated on the last commit.

## Release 0.4.0

New since the last runs were the relay's file, the watchdog, deadlines on calls, the writer's saved families and mapped filters, and refusals
that outlast a failover. No run had a wrong answer or a lost transaction. The simulation found two faults, now mended.
**One of its seeds still fails, and so did a run on one machine, in which calls waited over a minute.**

### 39 minutes on six machines

`58f7a847`, on three storage nodes of 2 cores and three machines of 4. Two of those each had a transactor, an indexer, a relay and an HTTP peer, and
the third had the clients and a relay. One more HTTP peer, beside a storage node, had no relay on its machine. The relays' caches were 256 MiB, 2 GiB and 1.5 GiB,
so that they evicted. The load offered was 2,000 transactions, 100 swaps and 1,500 questions a second, on 500,000 open claims, from an empty database.

For the first four minutes only transactors were hurt. Then came a fault of a process, disk or clock about every 10 s, and beside those one of
power or the network about every 35 s, but for a gap of five minutes. Only one storage node ever lost synced data.

| Fault | Times |
| --- | --- |
| Transactors killed; paused. There were 116 takeovers | 72; 16 |
| A transactor's files with flipped bytes; an old copy; a mix of old, new and missing; none | 22; 6; 17; 5 |
| Relays killed; paused; stopped | 32; 34; 6 |
| Storage nodes, indexers and HTTP peers killed; paused | 6 each; 6 each |
| A storage disk empty; old; with flipped bytes. A kill of any writer followed 5 s later | 3; 4; 4 |
| Power lost on a transactor's machine; on one storage node; on all storage; on every machine but the clients' | 15; 3; 2; 2 |
| Partitions, of which one-way; loss with delay and reordering | 24, 4; 2 |
| A full disk; a slow one; a clock jump | 12; 2; 6 |

The log ended with 2,874,738 transactions. 3,596,213 reads were answered, 317,069 of them Datalog, and 94,067 were refused or got no reply.
Writes stopped for at most 24 s. Transactors warmed up 89 times from their own files and 16 times from the other's. They refused their
own file 15 times, and a filter's file 43 times, since a power loss leaves it empty. The HTTP peers found at least 220,000 families in a relay's file, and 32 copies failed their checksum.

| Promise | Held? |
| --- | --- |
| 1, 2, 3, 5, 6, 7, 8, 9, 10 | Yes: the checker reported nothing. A wrong saved value would show as a false conflict, a wrong retraction or a broken history |
| 4 | Yes in the first four minutes, by a count of failed reads of the newest basis or a known number. Reads by date were not judged. Later, with relays and storage hurt too, such reads did fail |
| 11 | Yes: no process exited, no call hung, no reply stopped half-way, and every peer worked at the end |
| A subscription gives each transaction once, in order | Yes, 2,854,695 |
| Checkpoints stay true, and the disks are sound | At its first try `varve verify` named four damaged segments, all on the node whose bytes had been flipped. At its second it found nothing, with 453 kept checkpoints |

A rehearsal of 13 minutes on `800835c6`, with 200,000 open claims, no partitions and one loss of all power, was clean too, on 1,447,564 transactions.
When it lost all three relays and a storage disk at once, about 270 reads at a known basis were refused or timed out, as [the manual](../docs/operating/operations.md#when-something-fails) allows.

**A repeat of six minutes on `ef61ed0f` was clean**, on the same machines with 50,000 open claims: 675,595 transactions and 624,122 answered reads. It had kills of every role, pauses of all
but storage, an old and an empty disk, damaged transactor files, two partitions and three losses of power, one on every machine but the clients'. `verify` found nothing, and writes stopped for at most 18 s.

### The repeat on one machine, which failed

`bin/faults run --seed 7 --rounds 2 --writes 700 --reads 1000` at `47de5e82`, for 16 minutes on 8 shared cores, at a load of about 60 on 32. The checker reported nothing, on
500,779 transactions and 1,283,113 answered reads. Revoked tokens stayed revoked, nodes said to be spare were spare, and the subscription was right. `verify` passed at its second try, with 177 kept checkpoints.

**But 66 calls waited over a minute, which fails the run.** All came in one stretch of 90 s in the first round, around the freezing of one storage node and the emptying of another. One embedded peer's
writes stopped for 64 s, against 2.5 s on the HTTP peer. The calls then returned, and it did not recur in the second round. This is not mended, and its cause is not established. The thread dumps give two leads:

- The four waiting calls that were traced were three lists and a history, each in a call to a relay. A read seems to make many such calls without looking at its own time limit in between.
- In one dump 684 threads were blocked on the lock in `RelayedDb.hearFromFile`, and in another 153 on the one in `FileDates`. Both are new. On a starved peer they may form a convoy.

### A starved machine

`bin/faults failover --trials 3 --writes 1000 --reads 1000`, with all its processes confined by `taskset`. Other work shared those cores, at a load of 20 to 75 on 32.

| Cores | Harness and commit | Result |
| --- | --- | --- |
| 2 | Old, `800835c6` | **Failed** in its first trial. About 440 reads at a known basis failed, while the log did not answer for up to 9 s |
| 4 | Old, `800835c6` | **66 reads at a known basis failed.** The HTTP client had timed out, before the first fault |
| 4 | New, `58f7a847` | Clean: 54,961 transactions and 402,497 answered reads. Writes stopped for up to 12.6 s |
| 2 | New, `58f7a847` | **Failed** in its first trial: writes did not resume, and at least 150 reads at a known basis timed out |

So **promise 4 held on four cores, and not on two**. In no run was a read at a known basis refused as `overloaded`, which was the failure of 0.3.0. On two cores the transactors'
connections to storage kept going silent. They pass through the clients' process, which was itself starved, so more than the writer had failed. That is a likely cause, and was not proved.

Two faults of the harness were mended between those runs, with no change to a limit, load or seed. They have not had a second reader.

- **Its HTTP client queued behind the load.** Thread dumps showed the peer idle, and 2,198 runnable virtual threads among the clients. It now has platform threads.
- **Its test that a peer works was a race.** A slow peer saved thousands of writes, but lost the swap of a contended register for two minutes. The test now has its own register.

### The simulation

| Commit | Seeds | Failed |
| --- | --- | --- |
| `58f7a847` | 1 to 10,000 | 1801 and 6476 (`PROGRESS`), 7125 (`READS_KEEP_WORKING`) |
| `47de5e82` | 1 to 7,500 | 2278 (`PROGRESS`), 6334 (`READS_KEEP_WORKING`) |
| `4992644f` | 1 to 3,000 | None |
| `ef61ed0f` | 1 to 1,000 | None |

1. **The queue before the serial stage had no limit in time.** With tiny caches that stage read storage for each transaction, and managed about 25 a second. It worked off
   requests whose senders had given up, and no new write was answered for 30 s. A request is now refused after 4 s there (`9f898206`). That was not enough: in
   seed 2278 the queue stood at 4 s. After one such refusal the limit is now 200 ms until the queue empties (`4992644f`). Each seed passes with its change, and each change has a test in `BackPressureTest` that fails without it.
2. **A read of the log waited for its peer's latest write**, even if it ended earlier. A peer at 211 that had acknowledged 250 refused 159 to 187. It now waits only for what it reads (`47de5e82`, `FreshnessTest`).
   That change broke reading a restored database's log past its fork, which `BackupTest` caught (`652fc1ba`).
3. **Not mended: a flush that is handed to a standby indexer which cannot reach storage holds up indexing for about 6 s.** Followers with the simulation's 120 KB for unindexed
   facts then stop, which is why the peer above was behind. In seed 6334 a read of the log up to its peer's own write was refused after 5 s. Promise 3 allows that, but the
   simulation demands more. By default a follower has room for far longer than 6 s of the standard load. Doing an overdue flush on the active indexer as well would close it.

**Also not mended:** a relay that is stopped closes its file before its port, and logs an internal error for each call in between, 223 in the long run. Peers take those calls to the next relay.

### Not exercised on real processes

Five log members, schema changes, imports, restores, `recover`, `handover`, revoked certificates, peers of older releases and `--spare-storage`. Killing or pausing an embedded peer.
A full `/dev/shm`, `--cache-group`, and a reboot, since the file survived these losses of power. A held-up write that crosses a failover was left to chance, though the simulation scripts it.
The full 3,000 transactions a second, and a store of more than 3 million transactions, whose filters were only a few files.

## The first hour

Large set, `8cf5bf9`: two minutes of shakedown and then 60 minutes of faults, mostly drawn at random about
every 12 s and lasting up to 25 s, so that many overlapped. Two stretches of five minutes had partitions chosen beforehand.

- Every role was killed (49 times in all) and paused (46). There were 24 clock jumps of a second to a year
  either way, 23 full disks, slow disks, loss, delay and about 55 partitions, some one-way.
- Power was cut on single storage nodes, on all of them, and on every server.
- Bytes were flipped in segments, which keepers found and mended, and twice in the log. No member
  reported those two, so the hour does not show the log's repair. The last run below does.
- Three disks were emptied and two put back from old copies, the log members' with loss of the writer straight after.
- A log member's machine was destroyed. No new machine could be had, so five minutes later its heir was
  started beside an indexer. `varve member replace` took 5 s.

The log ended with 9,269,052 transactions, an average of 2,430 a second, and 4.5 million reads were answered.
No server exited, and no operator acted but for the replacement. Writes stopped for at most 12.3 s (a gap).

**The check was not clean.** It reported 342 transactions as never sent, and nothing else. They are the last 342 of
the log, from its last three seconds. The checker was started while the clients' process was still
running, the kernel killed that process for memory, and its last buffer of records was lost. So the
9,268,710 before them are checked, and those 342 are not.

**One thing is unexplained.** That process was still running because at least one call had not returned 80 s
after the last write. No thread dump was taken. The HTTP client had no limit on the time for a reply's
body, which a peer that dies can leave unfinished; it has one now. But a hang in an embedded peer is not ruled
out. The closing probe of every peer did not run either. Afterwards both HTTP peers took a write and a sync
read, and a fresh peer repeated 5,000 old reads. Once, too, the saturated writer all but stopped for about 6 s with no fault in force.

## After the first hour's fixes

Small set, `6c01151`: 12 minutes of faults about every 9 s, drawn at random for the first nine minutes, and then 20 kills
of the writer. They included power loss on all storage, an empty disk, an old disk, and a flipped byte in the
log, which the member reported and mended in 0.3 s. The log ended with 2,417,147 transactions, and 1.1 million
reads were answered. No promise was broken, no process exited, every call returned and every peer worked at the end.
Under overlapping faults writes stopped for at most 14.6 s.

## Failover

Small set, full load. The writer was killed for 3 s, paused for 4 s or cut off for 5 s, every 12 to 15 s. So
after a kill the successor was usually a JVM about ten seconds old, which is harsher than real life.
Times are in seconds, on the slowest of three peers, as median / worst.

| Build | Measure | Killed | Paused | Cut off |
| --- | --- | --- | --- | --- |
| `8cf5bf9` | gap | 3.2 / **4.7**, 19 of 20 over 2 | 1.5 / **3.1**, 3 of 20 over 2 | 1.2 / 1.6 |
| Warm standby, cache sized to the heap (`d887cba`, before a rebase) | gap | 1.8 / **2.7**, 4 of 12 over 2 | | |
| And a [bound on preparing](experiments/bounded-preparation/) | gap | 1.1 / **2.2**, 1 of 13 over 2 | | |
| `034f485` | gap | 1.4 / 1.9 | 0.9 / 1.1 | 0.9 / 1.1 |
| `6c01151` | sent after | 1.9 / **3.1**, 6 of 20 over 2 | | |
| `68c8cdc`, with [a standby that rehearses](failover.md) | sent after | 1.4 / **2.1**, 1 of 20 over 2 | 0.9 / 1.3 | 0.9 / 1.1 |
| `0b2dfe4`, with a shorter queue | sent after | 1.3 / 1.9 | | |

A trial's time is the longest stop that ended between its fault and the next. The "sent after" rows' kills came every 12 s.

**At `68c8cdc` one kill missed 2 s**, with 2,095 ms through the HTTP peer and 1,597 on the embedded ones. The epoch was won in 0.3 to
0.5 s. But a successor whose JVM was 8 s old committed only 1,200 to 2,100 transactions a second for about 10 s, kept the rest
waiting for over a second, and refused 114,000 attempts in all. That writer was still behind when its own kill came. No read
of any kind failed, of 1.8 million, and there were exactly 60 failovers.

**At `0b2dfe4` all 20 kills met 2 s, the worst by 94 ms**, on an embedded peer. That is one run, and no wide margin. The young successor
is no faster: the writer committed about 2,800 transactions a second during the kills, and refused 653,000 attempts as `overloaded`.
No read failed, of 1.1 million, and there were exactly 20 failovers. Pauses and cuts were not repeated.

The first row's and the "sent after" rows' trials began on about 2 million transactions and the others on 0.5 million or
fewer, so the rows are not a clean comparison. No read failed at `8cf5bf9` or `034f485` either.

Before their trials, `68c8cdc` and `0b2dfe4` each held the full load for 10 minutes 40 seconds without faults. There was no failover, and no stop of
400 ms but for one of 0.7 s as the second load began. `8cf5bf9` had done so too, with a saturated writer that once stopped for 1.1 s.

## What was found

1. **Retries of saved keys drowned a new writer.** In the first local run the successor took over in under
   a second, and then committed about 20 transactions a second for two minutes. Each retry fetched and
   decoded its own 128 KiB block of the sealed log: 35,611 retries read 2.7 GB in 12 s, missed their
   timeouts and came again. Retries now share reads (`525ae7b`).
2. **A connection could miss its own write.** An acknowledgment waited a second for the feed and then
   went out anyway, against the Javadoc: 244 cases in that run. A newest read now waits for it, or is refused.
3. **A timer threw** while describing a basis that had just been reached (`b551e35`).
4. **The writer had a peer's cache**, 160 MiB on an 8 GiB heap, and could barely hold the load after eight
   minutes. It now gets a fifth of the heap.
5. **The standby's cache was empty.** A successor fetched eight blocks a transaction and ran at 400 to 900 a
   second for 15 s or more. `Warmer` reads along with the feed. With it a standby that had been up for three minutes
   took over with no dip in a 5-second count, but a young one still dipped.
6. **A successor prepared its whole backlog side by side**, so the first answer came nearly as late as the
   last. The epoch was won in 0.8 s every time, and the rest was this. Preparing 128 at a time in order of
   arrival was the larger gain: the full rate held through a kill every 14 s.

The harness had a bug of its own. On two cores `varve member replace` found the new node not yet running
and started a second process, so the first exited. The harness now waits for the node; the check on exits
is unchanged.

The runs up to `6c01151` took 98 core-hours, and the later ones 83.

## Not tried

Five log members; more than one node losing data at once; `varve recover` (the simulation has it); schema
changes; imports; a large store; a wrong clock on most log members at once. `bin/faults
failover` ran only three trials of each kind, on an overloaded machine, so its times are not reported.
