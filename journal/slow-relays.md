# Slow is not dead

## The problem

A peer left its relay when one poll went unanswered for 400 ms. That was both too quick and too slow.

- **Too quick.** On a starved machine every relay misses such polls. In one [fault run](fault-runs.md) a peer left both relays and read storage from
  cold, storage's refusals were not retried, and 284 reads failed. With 25 peers on a machine, each would start that engine just when the machine has least to spare.
- **Too slow.** For a minute's p99 to survive the loss of a relay, under 0.6 s worth of reads may wait. Noticing a pause took 400 to 500 ms by itself.

No single time-out mends both.

## What was chosen

`Watchdog` goes by evidence, and lets the cost of a move set how much it needs.

| Move | Evidence |
| --- | --- |
| To another relay, which is cheap and easy to undo | 100 ms without news, and a warm, current relay answers this peer meanwhile. If the peer itself is starved, that witness is late too |
| To the next in line with no witness, and so at last to storage | A refused connection, or 2 to 4 s more of silence, counted in ticks so that a paused peer concludes nothing |
| Back | The suspect's late answer, or a prompt answer to a probe. Probes slow down while a relay is away, which spreads the return over 10 s |

The 100 ms rise to twice the longest recent silence, or eight times the lateness of the peer's own timers, up to 2 s, and halve every 10 s.
Those factors were reasoned and not tuned. The price is that a real pause just after a hiccup is noticed later. A relay that stalls while its peers run on time
is still left once, since for that first silence it cannot be told from a paused one.

Two other designs were considered and not built. Sending each late read to a second relay as well doubles the work under overload. Leaving only after seconds of
silence is safe on a starved machine, and misses the p99.

One `Backoff` serves calls to relays and a peer's own reads of storage. It wraps the reader of segments, because scans and sieves do not pass through the code that chooses a relay.

## Figures

All are single runs on a shared 32-core machine at a load average of 30 to 45, so they are noisy.

**Losing a relay.** `bin/bench run` with 4 peers, 2 relays, 2 million facts, 400 tx/s and 640 reads/s. One relay was paused for 20 s in the second minute,
and the other was killed for 20 s in the third. These are waits for whole claims, in ms. No read failed and no answer was wrong.

| Build | Minute | Peers that lost their relay | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| `570d952e` | Calm | 0 | 4.8 | 9.5 | 17 |
| | Paused | 4 | 11.7 | 522 | 705 |
| | Killed | 0 | 10.5 | 23 | 53 |
| `7fd6cc96` | Calm | 0 | 2.7 | 6.0 | 17 |
| | Paused | 2 | 4.1 | 17 | 203 |
| | Killed | 2 | 3.2 | 7.3 | 78 |

The builds are not cleanly compared. Chance gave the paused relay different numbers of peers, the new build also has [shared files](shared-files.md), and the old
one's third minute shows that noise alone can double a p99. What does compare is the time from the pause to leaving: 450 to 500 ms before, and 143 ms after.
The old peers all returned within 0.6 s of each other. This was not run at 25 peers a machine.

**A starved machine.** `bin/faults failover --trials 3 --writes 1000 --reads 700`, with every process held to three busy cores. At `7fd6cc96` all 184,397 reads were answered, and no peer
left a running relay for storage. At `570d952e` 36 reads at a known basis failed. But those that the checker printed were the HTTP peer's time-outs in its first 10 s, and no peer fell back on storage there either.
So this pair does not reproduce the first fault. `RelayLossTest` does, in the simulation: six of its seven cases fail at `570d952e`.

## What was wrong at first

- **A cheap ping is not a sign of life.** The watchdog first asked a suspect only for the database's name. Seed 102 of the simulation cut a relay off from storage. Its
  polls hung, most likely on a change to the schema, while the pings kept its peers. Only news counts now.
- **The wait for the last relay reached 8 s.** That is longer than the 5 s in which a basis must be reached, and the same seed failed on it. It is now at most 4.
- **A late answer to a probe proved too little.** One that had waited out a pause showed only that the relay had what was new seconds before.

## Less work under overload

- **Deadlines.** A time-out that is sent as a duration misses the time spent in a socket's buffer, where a starved relay's backlog lies. A wall-clock deadline would have a relay whose clock is wrong
  refuse everything. So a peer reads the relay's monotonic clock every few seconds, and states deadlines on that. The same call keeps a connection to the next relay open.
  A peer that is refused as late while it still waits forgets the reading and sends again. The deadline is the call's 10 s, and not the query's own.
- **Admission.** A fetch's size is unknown until it lands, so each key is charged 64 KiB, or four times the recent mean history if that is more. Claims, lists and guesses have separate room.
- **A peer that is behind.** Every call carried all the news that the peer had missed, so a hundred waiting reads were sent the backlog a hundred times. Now three are. The news also gave up
  past 32,768 facts, about a second of the standard load, which left no cached entry current. The limit is now 16 times that. And a caller that found no blocking connection woke 40 times
  a second, however long it had waited. These were found by reading. A test counts the first, and none was timed.
- **Repair on a full disk** fetched 2,001 segments in 30 simulated seconds and dropped them all. It now fetches at most 28.
