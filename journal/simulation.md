# Simulating the whole cluster

## The problem

Each module had its own seeded test against fakes of its neighbours. Nothing ran the real parts together
under faults, and a fault test of real processes runs in real time and cannot replay a failure.

## Where the truth comes from

| Option | Verdict |
| --- | --- |
| Record the clients' calls, and check the record against the final log | The harness for real processes does this, since it has nothing else. It sees a fault only if a client happens to be hurt, and only at the end. Its checker models one long a subject, so it could not judge pulls, scans or queries here. Not reused |
| Read the nodes' state after each step | It would tie the checks to private fields, and trust each node's idea of what is committed. Not built |
| Watch the wire and the disks | Chosen |

A transaction counts as committed once any node puts it in a reply as such. At that step its bytes must be found in
writes that a majority of disks have synced. The search is for the frame's bytes, so it knows nothing of the journal's
format or of votes. Acknowledging before sync is thus caught at the first transaction, 0.2 s in, where a record of calls would need a power
loss inside the right millisecond.

The price: a disk that once synced a frame counts for good, even if it is wiped later. See the survivor below.

## Plants

Wrapping the network cannot make a member vote on an old disk, since that decision never leaves it. So a class loader replaces
single calls, with the JDK's class-file API, and fails if the call is no longer there. The first plant for fencing also broke elections, and was caught at once as two writers in
epoch 1. That proved little, so it now leaves elections alone.

The same loader takes out Caffeine's one use of `ThreadLocalRandom`. Seeding that generator cannot work, because its step depends on the thread's id (read
in the JDK's source, not tried). Nothing else had to change: 30 seeds gave the same trace hashes in two JVMs with
different numbers of threads.

## Bugs found

No wrong answer and no lost transaction. The first 3,000 seeds all passed, which was reason to doubt the simulation rather than to
trust the system, and led to the outages and the edits below. The outages then found one failure of progress.

**Seeds 3000 and 3426 at 2469c39: an indexer that keeps restarting stops indexing for good.** A restarted indexer takes back
a lease in its own name at once. That changes the catalog, which a standby takes for a sign of life. If each life ends before
its first flush, nothing is indexed while a healthy standby watches. Dropping the shortcut would have fixed it too, but a lone
indexer, as in an embedded database, would then idle for a lease after every start. So a standby now takes over when it sees the
same holder raise the epoch (169f7e1). `anIndexerThatKeepsRestartingMakesWayForTheStandby` fails without that.

Two failures were the simulation's own:

| Seed, commit | What it reported | Cause |
| --- | --- | --- |
| 14 and others, 6a7e132 | A write failed as not ready | `db()` had just begun to wait for its peer's own writes, and the check after a write called it. The check, which had excused a wait of a second, now excuses nothing |
| 1691, e282fef | A known basis was refused | The check learned of a peer's own write when the writing thread woke, some time after the peer did. It now learns in the same step |

## Does it have teeth?

Beyond the six plants, one guard at a time was taken out of the source, and seeds were run from 1 until one failed, to 200 at most.
Seeds 1 to 19 and 88 passed without any edit. The last column is from after the changes below, whose
causes were reasoned from the code.

| Edit | First failing seed | Later |
| --- | --- | --- |
| `Stamp`: instants follow the clock backwards | 1, settled dates | |
| `Term`: attempts with one key overtake each other | 1, internal error | |
| `Applier`: a conflict is answered without confirmation | 1, conflicts are real | |
| `Shelf`: a segment is not synced | 1, progress | |
| `Shelf`: its directory is not synced | 4, progress | |
| `Catalog`: jobs are dead without a tombstone | 7, progress | |
| `Acceptor`: any clock is accepted | 7, dates near the clock | |
| `HistoryCache`: entries count as followed across a jump | 7, past answers | |
| `WriterClient`: an unknown outcome is forgotten | 8, refused means not saved | |
| `Journal`: its directory is not synced | 15, progress | |
| `HistoryCache`: a late fetch counts as followed | 19, internal error | |
| `Upload`: one copy confirms a segment | 88, progress | |
| `Committer`: sync is answered without confirmation | None | 33, sync is current |
| `Standing`: a restarted member votes at once | 59, settled dates | 3 |
| `Stamp`: votes from before a restart still count | None | Not tried again |

A deposed writer's unconfirmed sync survived because its watermarks are soon stuck in flight, and sync waits behind them. The window is the moment
that it wakes, and by then every peer had found its successor. So there is now a fault that strands a peer with a paused writer.
Voting at once was caught in only 6 seeds of 200, because the cut that follows the old disk often healed before a standby could
take over. That cut now lasts longer.

Stale votes need a held reply, an old disk, a full recovery and a late append, in that order, and then a loss before the member
copies the record again. Random storms did not produce it. The log's own `RestartTest` scripts it.

A storm always ends, so a system that merely waits for the broken node would pass every one. That is why outages last until the rest have served.

## Reads through relays

The seeds missed the two wrong answers that 0767a68 mends, and miss a `Packer` that does not cut a history at its parcel's t.
A relay sieves a value only from 1,024 datoms on, and keeps a roster only for a list of 256. Neither size is a setting, and the model
goes through every fact for each answer, so the seeds keep their dozen claims. `RelayRaceTest` scripts the cases instead, one of them on 1,200 claims.

| Edit | Caught |
| --- | --- |
| `Lister`: a spared entity is added only if the sieve stops it when asked again | Yes, past answers |
| `Packer`: a history is sent as it is cached | Yes, past answers |
| `Passing`: an entity is not read from a layer in which the sieve stopped it | No. It takes a list with two long layers, and the eviction of only the older one's roster. `SpansTest` scripts that |

So rosters meet no storm in the simulation.

## The sweep

Seeds 1 to 10,000 at 169f7e1 broke no invariant. They took 974 s on 12 threads of a shared 32-core machine.
The same seeds passed again at ec8a0e8, after the speed work and the reviews' fixes, and at 0b2dfe4, with format 2 and reads through relays. The counts are from the first sweep.

| | In all | Seeds |
| --- | --- | --- |
| Simulated time, steps | 55 hours, 2.0 billion | |
| Transactions, epochs | 2.1 million, 33,517 | |
| Each of the 27 faults | 3,871 to 17,324 | 1,862 to 2,914 |
| Outages | | 2,525 |
| Requests sent again after they were saved | 562,570 | 9,971 |
| Merges, collected jobs | 237,983, 660,033 | 9,607, 9,696 |
| Reads that went on after their runs were collected | 63,220 | 5,091 |
| Feed gaps, jumps to a root | 726,771, 11,285 | 7,315, 3,700 |
| Damaged segments found | 18,981 | 1,361 |
| Nodes replaced after loss, retired | 934, 928 | |
| Reads shed by a storage node or refused by a peer's database | 0 | 0 |

Every peer had written again within 1 s of the end of 13,563 storms or outages, within 2 s of 2,757 more, 4 s of 1,528, 8 s of 573, 16 s of 7 and 32 s
of 3. (The first count includes the calm before each outage.) Calls lost in a storm wait out time-outs of 4 and 5 s, which
is the cause in the seeds that were [traced](failover.md#the-simulations-slow-recoveries). At the start of an outage, 4 of 2,525 took 2 to 4 s and the rest less.

## Not covered, and seen only by reading

- A writer whose clock is far behind does not step down. Answers stay right, but its instants lag, and reads as of recent dates are refused until the clock is mended.
- A writer that reaches storage but no peer keeps its lease, so writes wait for the partition to end or for a handover.

## The sweep of 0.7.0

| Commit | Seeds | Result |
| --- | --- | --- |
| 43e18110 | From 900001, stopped after about ten minutes | 902376 failed: [C363](bugs/C363-storage-let-go-under-a-read.md) |
| a261f86a | 900001 to 910000 | No invariant broken, in 1,213 s on 22 cores |
| a261f86a | 920001 to 920300, with `--zones` | None broken |
| a261f86a | 930001 to 930150, with `--growth` | **930068 broke `SETTLED_DATES_STAY`** |

In 930068 a group grew from one member to three. Then **two of those three** went back to old disks and were cut off from the third, so a writer went on from t = 16.
The [promises](../docs/reference/promises.md#what-is-assumed) allow one. `GrowthSimulation.anyMinority` means to draw a minority of the members, but takes half of the storage nodes, among which is a keeper that is no member.
So the fault is the scenario's. It is not yet mended: it should count only members.
