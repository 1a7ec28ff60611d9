# Fault runs on real processes

The simulation checks the protocol. These runs check what it cannot: threads, sockets, TLS, real disks
and a cold JVM under the full load. No run showed a lost transaction or a wrong answer. They found one
false promise in the Javadoc and three ways for a new writer to drown, and left one hang unexplained.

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

## The machines

Virtual machines with at least 2 ms between them, whose traffic passes through tunnels that use their own
cores, and whose fsync takes under a millisecond. Processors vary by up to 2x. Each figure is from one run.

| Set | Machines, with cores |
| --- | --- |
| Large | 3 log members that keep segments (3), 7 more keepers (2), 2 transactors (4), 2 indexers (3), 2 relays (1), 2 HTTP peers (2), clients (8) |
| Small | 3 storage nodes (2), 2 transactors (4), an indexer (3), a relay with an HTTP peer (3), clients (8) |

The load offered was 3,000 standard transactions, 100 swaps and about 1,250 reads a second, on 21,000
open claims, from an empty database with default settings. Clients hold at most two seconds of writes, so
an outage lowers the total.

## The hour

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

## Again, after the fixes

Small set, `6c01151`: 12 minutes of faults about every 9 s, drawn at random for the first nine minutes, and then 20 kills
of the writer. They included power loss on all storage, an empty disk, an old disk, and a flipped byte in the
log, which the member reported and mended in 0.3 s. The log ended with 2,417,147 transactions, and 1.1 million
reads were answered. No promise was broken, no process exited, every call returned and every peer worked at the end.
Under overlapping faults writes stopped for at most 14.6 s.

All the runs on separate machines together took 98 core-hours.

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

**So the 2 s target is missed for a killed writer, by the stricter measure.** Those kills came every 12 s, and
the writer was often still a second behind from the one before. Pauses and cuts were not measured that way.

The first and last rows' trials began on about 2 million transactions and the others on 0.5 million or
fewer, so the rows are not a clean comparison. In all but the last row only writers were hurt, and no read
failed, of 1.9 million at `8cf5bf9` and 1.1 million at `034f485`. At `034f485` the split gaps of the paused
and cut-off trials add up to about 0.9 s each.

Before its trials, `8cf5bf9` ran for 10 minutes 50 seconds at full load without faults. There was no
failover, though the writer was saturated towards the end and once stopped for 1.1 s. That was not repeated on a later commit.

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

## Not tried

Five log members; more than one node losing data at once; `varve recover` (the simulation has it); Datalog
reads; a large store; a wrong clock on most log members at once; an hour on a later commit. `bin/faults
failover` ran only three trials of each kind, on an overloaded machine, so its times are not reported.
