# Replicating the log tail and refs

## The problem

A commit has 15 ms at p99, of which a round trip takes 1.2 ms and a sync 0.9 ms. Writes must resume
within 2 s of losing the writer or a storage node. And any restart may bring back an old or empty
disk, which the usual consensus protocols assume never happens.

There were two candidates: a Raft library behind `LogStore`, or the transactor writing straight to a
quorum of epoch-checking acceptors, as in Neon and BookKeeper. The second was built, on reasoning: the
transactor is already a leader with an epoch, so Raft adds a second leader, a second hop and a second
election. MicroRaft was then put behind the same interface to test that reasoning; see "Figures".

## The protocol

**Marks.** A log ends at a mark: (epoch of its last record, position). It is Raft's (term, index), with
the position as index. Records with transactions are chained by hash. A watermark moves the mark and
leaves the hash, so only the last one matters, and a file that holds nothing else is deleted.

**A writer** asks whether the lease is free, which changes nothing. It gets a quorum to promise a new
epoch, takes the greatest mark among the promises, and commits a watermark of its own epoch after it.
It then sends each append to every member. A member takes one if, in one step on one thread, it has
promised nothing higher and holds the record that the append names. It replies after the sync. The
writer keeps nothing once it is committed.

**Members** poll each other, and one that is behind copies from any that is ahead. That is the only
repair. It serves a slow member, a new one, an old disk, a damaged file, and the successor's recovery,
so the writer never reads the tail and never resends history.

**Refs** are CASPaxos registers in the same journal. A last round marks a value as chosen, and only
chosen values are shown by `peek`. Each value lists the ids of its last 32 ancestors, so a proposer
that was interrupted can tell whether its change was made.

## Why it is safe

This is an argument, checked by simulation. It has not been model-checked.

1. A mark is *committed* when a quorum has synced it before promising a later epoch. Any later
   writer's promises meet that quorum, so its log holds the mark, and so does every log with a greater
   mark. This is Raft's leader completeness, with its rule that old records commit only under a new one.
2. So copying a log with a greater mark loses nothing committed, whatever the copier has promised. The
   same holds for a ref's value with a greater ballot. A copy is never an ack for an epoch that the
   member has promised away.
3. A reader sees only what a member knows to be committed: from the writer, from another member, or
   from a quorum of reports that satisfy 1. That last is why acknowledged transactions are readable
   after every process is killed and no writer runs. If a candidate took promises and then died, the
   last few records cannot be proved until the next writer.
4. A restarted member votes once it has caught up with voting members without whom there is no majority.
   Every quorum that it was ever in has one of them. Failing that it needs every member, and then one
   intact disk in each quorum is enough.
5. That leaves a race. A acks and restarts empty; it recovers from B and C, who have not seen the
   append yet; B acks; the writer counts A and B, and one copy exists. So each start has an incarnation,
   which its polls make durable on those it recovers from, and every reply lists the incarnations that
   its sender knows (the crash vectors of Michael, Ports, Sharma and Szekeres). B's ack now shows A's to
   be stale. An incarnation is a counter with 32 random bits after it, so a member can guess one and
   raise it on hearing of a greater, with no round to learn the old one first.
6. Replies count together only within one generation of the group. A change is agreed in a ref, under
   the old members. In the joint generation a quorum is a majority of both lists. Taking over is rule 4
   again, so new members and restarted ones share their code. When a majority of the new list has
   taken over, any member may end the change.

## Damage

Any loss on one disk is just an old disk, so a damaged member reopens its journal and goes through
the restart rule. Telling damage from a torn write matters when copies are scarce: on a lone node, or
when all restart together. Each entry says how much of its file was synced before it was written, and
bad bytes below that are damage. The member then reports what it lost, and the group does not go on
without it. Sound records beyond the damage are kept and relinked, so three members damaged in three
places heal each other. A test flips every byte of a lone node's file in turn.

The very last write has nothing after it to vouch for it, so a quiet journal adds an entry after
150 ms. Damage to a write within that time of a crash looks torn. With three members that is one old
disk; on a lone node it is an unnoticed loss.

## Options set aside (reasoned, not measured)

- *A new epoch at each member's restart*, in place of incarnations. It deposes a healthy writer.
- *One generation number bumped at each restart.* A member can have voted under a number that only it
  had heard of, and pick that number again.
- *The writer repairs members.* It needs the tail in memory or a read path, and nothing is repaired
  while there is no writer.
- *Each member judges instants by its own clock.* One wrong clock and one dead member stop writes, and
  a record that only the fast member took would be recovered by the successor.
- *A file for each ref.* A second write path and a second kind of damage. The cost of sharing the
  journal is that a 1 MB value delays one sync of the log.
- *Learners before a change.* They would spare only changes such as one member to three a stall.

## What testing caught

The first simulation passed 1,500 seeds at the first attempt, which proved little: with the restart
rule switched off it still passed 60 of 60. Uniformly random faults almost never line up a lagging
member, a lost disk and a partition, and copying closes each window within a few ticks. Now each seed
draws only a few kinds of fault, and some kinds are short scripts with random parts. The table counts
seeds that failed with one check removed from the source.

| Check removed | Uniform faults, of 60 | Aimed faults, of 72 |
| --- | --- | --- |
| The restart rule | 0 | 24 |
| Incarnations | 0 | 20 |
| A commit is proved only by members that promised nothing later | 0 | 15 |
| A change waits for the new members to take over | 0 | 2 |
| Replies count within one generation | 0 | 1 |
| A promise is recorded | not run | 32 |
| Replies wait for the sync | 4 | not run |
| The successor takes the greatest mark | 6 | not run |
| A ref's accept respects its promise | 49 | not run |

Changes of the group are the least well searched. `PlantedFaultTest` keeps four such plants in the
build, made from outside through `Host` wrappers.

Faults found in the real code:

- Seed 1838, one in 3,000: acks were compared by mark alone, so a deposed writer's watermark that
  *repeated* its position succeeded on acks from before it was fenced. Nothing was lost, but a caller
  that took an append as proof of its epoch would have been misled. Acks now name the append.
- A named test: a client with an old cluster file gave up as soon as two of the three members it knew
  refused the connection, just before the third told it of the new group.
- By reading: storage nodes outside the group copied the whole log, and a member whose own tail had
  filled its disk could never record the trim that would free it.

At commit f4fa3b4, seeds 0 to 4,499 pass (`-Dtest=SimulationTest -Dvarve.seeds=4500`). They run groups
of one, three and five, half of the runs with spare nodes to change to.

## Figures

`LogBench` runs three node processes and a writer on one 32-core machine, over TLS on loopback, on one
disk. At first transactions were 500 bytes of noise, open-loop, and all 1.8 million were read back and checked. **The machine
was shared and overloaded throughout**, with the load averages shown, so waits are mostly waits for a
core: a bare append and sync took about 0.4 ms at the median. Every run is listed, in order. Waits are p50 /
p99 in ms.

| Run | Load average | 3,000 tx/s | 30,000 tx/s | 1 MB batches | Longest wait, a node killed |
| --- | --- | --- | --- | --- | --- |
| Quorum, an earlier commit | 33 | 9.4 / 25 | 8.4 / 24 | 166 MB/s | 30 ms |
| MicroRaft, its default batch size | 33 to 49 | 5.1 / 28 | 5.4 / 19 | out of memory | |
| Quorum, an earlier commit | 90 | 31 / 81 | 50 / 335 | 73 MB/s | 62 ms |
| Quorum | 24 to 29 | 2.8 / 10 | 3.3 / 10 | 232 MB/s | 22 ms |
| MicroRaft | 29 to 44 | 10 / 32 | 9.2 / 63 | 96 MB/s | 2,437 ms |
| Quorum | 44 to 68 | 13 / 40 | 11 / 32 | 111 MB/s | 45 ms |
| MicroRaft | 68 | 17 / 41 | 20 / 80 | 68 MB/s | 2,773 ms |

The node killed is Raft's leader, and for the quorum any one. A writer that fell silent was replaced
after 744 to 820 ms. In simulation, with 5 ms each way, a commit takes under 12 ms: one round trip and
one sync.

The noise was larger than the difference in latency, so the comparison was made again, a few commits before `43babf4`, with
the standard load's own transactions: 598,000 frames of 490 bytes on average, made by the real rules, appended, read back
and checked. The two ran alternately, three times each, with priority on a machine whose load average was 40 to 68.

| Three runs | Quorum | MicroRaft |
| --- | --- | --- |
| 3,000 tx/s, p50 in ms | 2.0, 1.7, 1.9 | 2.7, 3.0, 3.0 |
| 3,000 tx/s, p99 | 6.5, 5.9, 6.3 | 8.3, 12.3, 10.0 |
| 30,000 tx/s, p50 | 2.7, 2.7, 2.7 | 2.8, 3.7, 3.9 |
| 30,000 tx/s, p99 | 9.0, 8.5, 10.3 | 83, 131, 121 |
| Flat out, for about a second, in thousand tx/s | 570, 533, 528 | 261, 201, 209 |
| Longest wait when a node is killed, ms | 14, 15, 17 | 2,736, 2,347, 2,615 |

The quorum won every pair. Raft's tail at 30,000 tx/s was not profiled, and may be the collector's doing, since this
`RaftLog` keeps its whole log in the heap. A wait here is the log's part of a commit: neither side ran under a transactor.
Both carry far more than one writer can make, so rate does not decide it. Two other results do:

- **Losing Raft's leader stops writes for over 2 s.** MicroRaft's heartbeat period and timeout are whole
  seconds, here 1 and 2, so the timeout alone uses up the budget.
- **MicroRaft does not survive an old disk** (`OldDisk`). While its leader lives, the follower is never
  repaired: after 10 s it had 2 entries of 12, and the leader logged "Cannot decrement next index" each
  second. When the leader died with the third member behind, the two elected a leader that had none of
  10 acknowledged transactions. Raft does not claim otherwise, but the restart rule, incarnations and
  a repair would all have had to be built around it.

The price is about 3,700 lines of our own, journal and membership included, in place of a library's
election and replication. The sources are in [experiments/raft-log](experiments/raft-log/).

## Known limits

- A frame of tens of MB shares its connection with the messages that renew the lease. On a link too
  slow to carry it to every member within 700 ms, a standby may take over. Not measured.
- The index costs one entry for each 64 KB of tail. A restart reads the whole tail to rebuild it.
- If every member's disk is filled by the tail itself, space must be freed by hand.
