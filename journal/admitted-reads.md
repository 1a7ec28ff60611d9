# Failed and late reads that the documents admitted

| Admitted | Outcome |
| --- | --- |
| A revoked peer's user can read the relay's file | Fixed: [S80](bugs/S80-revoked-peer-reads-the-relays-file.md) |
| Background waits with no limit, and logging under a monitor | Fixed: [C275](bugs/C275-waits-without-a-limit.md) |
| A poll that times out in a handshake sends its peer to storage | Fixed: [C276](bugs/C276-slow-connection-counted-as-failure.md) |
| A read of many slow calls times out | Fixed for ten fetches, in [C221](bugs/C221-reads-fail-beside-a-sound-source.md). Each fetch after the read's share still gives the relay about 50 ms, so by estimate some forty fit |
| A peer reads storage when replies queue in the network | Intended since C221, within the bound of 32 |
| A pool of under 100 threads sheds nothing | Cannot be fixed in the peer. See below |
| A read failed in a rolling restart | Not reproduced, and not traced. See below |
| Reads fail with no fault, in a load's first seconds | Not reproduced in two short runs. See below |
| Many reads fail while relays fail (C161), or are all cold (C157) | Causes in the logic are fixed. C161 still fails a few reads on full cores. See below |

## A small pool

A peer sees the same calls from 32 threads that loop over a batch as from a pool of 32 with a queue in front. Each call's limit starts when it is made.
To refuse the first would fail reads that were in time, and shorten no queue. So only the application can bound that queue.

The collapse at full density was put down to a want of processor time in [the run on 70 cores](seventy-cores.md). It was not run again.

## A rolling restart

The one failure was a query with a limit of 3 s, whose client stalled for 1.4 s on shared cores. Before C221 such a query could wait out its limit at a relay that was slow and not idle. That this happened there is a guess.

After C221, 24 clients made about 110 pulls and queries a second with a limit of 3 s, and no writes. Three storage nodes and the only relay were restarted in turn. None of 4,306 reads failed, and the slowest took 1.9 s.
With the usual limit, the relay was then paused for 8 s, and killed. None of 3,686 failed, and the slowest took 3.4 s. This was one run, and the older build was not run beside it.

A whole fleet on storage has still not been tried under load.

## Failing and cold relays

`SoundSourceTest` failed with no core short. With both relays cold, 1,624 of 1,650 reads failed. With a crawling one, 64 of 66 reads of a new write did. None does now.
So C157 and C161 had causes besides capacity.

`reads_while_relays_fail.py` then ran once on ten cores, with the fixes up to C307. **31 reads at a known basis timed out**, and 46 of all 266,602. Writes stopped for up to 4.5 s. Nothing else was broken.

| When | Timeouts | What was seen |
| --- | --- | --- |
| The load's first 15 s | 6 | Two ended a second after their limit |
| The first time that both relays were away | 40 | Queries in the clients' process took up to 6 s. The same fault came seven more times, and failed no read |

In that first minute 2 to 5% of the cores were idle, compilers had about three of them, and 30 to 60 threads waited for one.

One more round logged the steps of each late fetch. Another run's check shared its cores, and 143 reads failed. Of 233 fetches that ended past the limit, 137 had gone over 500 ms between two looks at their call, or ended over 500 ms late.
Some ran on only 5 s after storage had answered them, and dozens then ended within 40 ms. So their virtual threads had waited for a carrier. The other 96 were not classified.

## A load's first seconds

The seeds 191001 and 191002 of `testing/promises/run.py` ran again on ten cores, with `--seconds 30` in place of 200. They had no violation in 39,267 and 55,561 calls, and their slowest read took 3.6 s.
[The first use of the decompressor](bugs/C222-first-read-starts-the-decompressor.md) may have been the cause, and is fixed. The seed of `sizes` was not run again.

## Two cores

`failover_on_two_cores.py` ran once, and failed. Of 171,776 reads, 3,642 failed at a known basis. In one trial no standby was seen to take over, and 291 calls hung for a minute. No write was lost and no answer was wrong.
The cores were 1% idle, compilers had a third of them, and 20 threads waited on average.

The hangs are **not capacity alone**. In the first dump 452 threads were blocked at the monitor of `TimerThread`, which nobody held. Among them were two network threads of peers. Two more there were runnable virtual threads, among 637 such.
So each hand-over of that monitor seems to wait for a carrier. The three hung calls that the harness named were writes in that queue. Timers that are set and cancelled without a lock would end it. That was not tried, for lack of time.
