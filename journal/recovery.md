# Knowing that storage has recovered

## The problem

Varve survives the loss of one keeper's disk at a time, and the manual said when the next time began: once
`segments_misplaced` was 0 on every keeper. An operator who believed that could lose data. With three keepers: cut one off
for 9 s under writes, heal it, and wipe the other two in turn, each on the signal. Two runs and three sealed stretches had no copy
left. After 6 of 11 wipes the metric was 0 everywhere while the wiped node held nothing.

The metric was the result of the last repair pass, and a quiet keeper made one every 30 to 60 s. It was wrong in three ways:

1. A segment stored since that pass was not counted, even if its put had missed an owner.
2. A confirmation outlived the disk that gave it. The holders heard of a restart only after a delay.
3. An empty keeper holds nothing that is misplaced, so the one node that was certainly in trouble reported 0.

The simulation had missed this because its nemesis let only one node forget in a storm, and then looked at the disks to
decide that the cluster had recovered. It never asked the cluster.

## Options

| Option | Why not, or why |
| --- | --- |
| Pass more often | Shrinks the window and keeps it. A full pass of 50,000 segments is 25 messages to each other owner |
| Count on each scrape | Always fresh, but `/metrics` would wait for a dead keeper, and `/health` is polled often |
| A restart makes the others count everything as unconfirmed | Right only if all gauges are read at one instant. Read the holder, then the restarted node, and both can be 0 |
| **Each keeper answers for what it holds and for what it should hold** | Chosen |

Only the last was built. The others fail on paper.

A segment now counts from the moment that it is listed until its owners have confirmed it. Keepers send each other a heartbeat every
second, which carries a number drawn at the start of the process. A new number, silence or the end of silence puts every
confirmation in doubt and starts a full pass. The reply says how many segments the caller still lacks, and is at least 1 until
that pass has ended. So a wiped keeper's own gauge is above 0 until it has been refilled, whenever the others are read.
The age of a heartbeat is judged when the gauge is read, so a paused process does not wake with an old 0.

Leaving new segments out for their first second would make a calmer gauge. It also leaves a hole: an owner acknowledges a put, is
wiped and recovers before the second copy lands, and the put completes with one real copy. So the gauge flickers under writes. For
the same second a new segment is only asked about and not offered, or a slow owner would fetch what it was about to be given.

The cost is n(n-1) small messages a second, 650 for 26 keepers, and one survey to each other owner for a batch of new segments.

## The command

A gauge cannot see a segment that nobody holds, and says nothing of the log. `varve can-lose` starts from the catalog
and asks every other keeper what is on its disk. It also counts the segments of jobs that are still running: a merge can
outlast a whole rotation of disks, and then publish segments that were never repaired.

## Rebuilding

A run is written again from the log, in pieces of a flush's size that are then merged, and must have the old run's digest.

The sealed log looked as if it could not be rebuilt, since the tail is trimmed. But the collector already drops nothing until
the stretch that replaces it has all its copies. So a stretch that was lost before it had them can be pieced together
from the tail and from the stretches merged into it, on the keeper that was cut off. The catalog has forgotten those, so they are found by
asking each stretch that storage still holds for the wanted transaction, and the Merkle tree judges the result.

Two things elsewhere would have undone a rebuild. A merge retried its lost input for ever, and kept its neighbours busy. And an indexer
that cannot flush for 30 s gives up its lease, which a lost manifest causes: each successor would have started the same long rebuild again.

## Evidence

| Test | Before | After |
| --- | --- | --- |
| Simulation, the rotation above | `RECOVERED_MEANS_COPIED` breaks as soon as the cut heals | Passes |
| Simulation, every run's files removed | No write for 30 s, the test's limit | Passes |
| Fault harness, the same rotation with real processes | The signal came while 9 files lacked a copy | Passes |

With real processes, a stopped cluster of 14 million facts had every file of every run removed from all three disks. It
took writes 24 s after it was started, and `verify` then passed. `can-lose` took 1.4 s there, start of the JVM included. Each is one run, on four cores a process
of a shared, overloaded machine. Nothing larger was tried.

A first version had every listing of a keeper's segments look for vanished files. `verify` lists before it inspects, so the
keeper mended a missing file before `verify` could report it. The command now has a call of its own.
