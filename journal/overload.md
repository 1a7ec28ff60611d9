# Overload makes less work, never more

## The problem

On 220 cores, `8a3900f3` answered 44,000 of 80,000 reads a second, and a claim took 27 s. [On one machine](read-baseline.md#the-collapse), 106 of 15,687 answers a second came within 50 ms.
Nothing was refused, since relays bounded only memory. Peers left slow relays for storage, where every read cost more. [C161](bugs/C161-reads-while-relays-fail.md) had the same roots.

[The read path](../docs/internals/read-path.md#overload) describes what was built. This entry says why.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| When to hedge | When a ping is unanswered too | After a fixed delay. A cold claim is slow at every relay, so that would double the dearest calls. Not built |
| How a relay knows its queue | The peer stamps each call on the relay's clock | The event loop's lag, which misses what waits in sockets, and is zero in the simulation. Not built |
| Where a peer refuses | At a read's first fetch | At the start of each read, which would refuse cached ones. Not built |
| How a stalled fetch frees its turn | When a later call is answered | Never. Reads that wait for storage would then block those in the relay's memory |
| Who gets the next turn | The earliest deadline | First come, first served. That was built first, and made a read of several fetches queue for each |
| How a peer finds its zone | The cluster's file, or else the round trip | A setting in each application |

## What failed

| Try | What happened | Change |
| --- | --- | --- |
| Shed after any 10 s of slow calls, down to what finishes in 15 ms (`0723f8c2`) | On starved cores, calls are slow however few there are. A peer that was offered 225 reads a second answered about 50 fetches. The fault run failed 37,351 reads at a known basis, mostly by refusal | Shed only a surge or a backlog, and always let the usual rate in |
| Measure a surge in fetches | In that run peers shed again and again at a constant load. The guess is lost shared files and catching up after stalls | Count all reads, and allow for those that stayed away |
| A relay refuses every claim that has queued for 250 ms | Behind a narrow link, 180 reads timed out in the simulation. Refusals do not shorten that queue | 1 s, and one in four is served anyway |
| Calls count as slow from 40 ms | No peer shed in the first benchmark below. Its 960 threads at 24,000 reads/s make about 40 ms a read, and the rest queued in the driver | 20 ms |
| Storage's retries use the budget too | A backlog of 2,000 reads failed. Those refusals come from the client's own queue, and cost keepers nothing | They back off, with no budget |
| Following a peer's move uses the budget | Twice, over 300 reads timed out after a relay was cut off. That they waited for budget is a guess | It is free |
| A relay is behind only if it says so | Simulation seed 120: a relay that was cut off from storage answered for its load, but no poll | It is left after 3 s without news |
| A peer returns from storage to any relay that is up to date | On three full cores, relays came back with no files, and 747 of 2,500 reads failed (C172) | Storage takes what a loading relay leaves for 50 ms |

A peer cannot tell 32 threads in a loop from a pool of 32 with a queue in front. So a small pool hides overload from it.

## Measurements

`70bf51ef` and `0723f8c2` ran in turn, three times each, on an otherwise idle 32-core machine. No answer was wrong.

```sh
bin/bench run overload quick --peers 32 --reads 6000 --warmup 50 --ramp 15 --seconds 46 --overload 4:14:8 \
  --fault relay-1:halve:28:6 --fault relay-2:pause:35:4 --fault relay-3:kill:41:4
```

| Runs 1, 2, 3 | Before | After |
| --- | --- | --- |
| Claim p99, ms, with no fault | 10.8, 5.3, 4.9 | 6.0, 5.6, 6.3 |
| A relay at half its cores | 15.5, 6.5, 6.3 | 7.2, 6.3, 6.8 |
| A relay paused | 506, 569, 299 | **13.4, 7.4, 6.8** |
| A relay killed | 113, 168, 154 | **9.0, 7.8, 10.2** |
| Answered of 48,000 a second | 18,521, 23,346, 24,766 | 22,143, 24,611, 22,800 |
| Of those, within 50 ms | 1,600, 1,871, 2,133 | 2,104, 2,239, 2,166 |
| Peer, µs a read | 917, 741, 694 | 842, 713, 756 |

The first run's host was disturbed. No read failed during a fault, in either version. Since no peer shed, this shows what hedging and the choice of relays gain by themselves.

In the simulation (`PeerOverloadTest`), a peer that is offered three times its link's rate answers over nine tenths of that rate within 50 ms, refuses the rest at once, and is normal within 2 s.
That holds from the fifth second on. The reads of the first second are all let in, and have to drain.

The smaller room of a loading relay was not timed.

## The aim is not met on real processes yet

`464be6fb` ran on six cores of a crowded machine, with C1 alone: `overload tiny --writes 50 --workers 256`, and about 20,000 reads a second offered to two peers. Each row is one run.

| The driver's turns | Peers shed | Answered a second | Within 50 ms | Normal after |
| --- | --- | --- | --- | --- |
| A fair semaphore, as it is | No | 3,815 | 36 | Not within 8 s |
| An unfair one, for this run only | Yes | 6,008 | 24 | 2 s |

In a repeat of the first, a dump showed all 256 workers waiting at the driver's own semaphore in `Reads`, which wakes them one by one. The peer saw only prompt calls.
That may also be why no peer shed in the benchmark above. The unfair semaphore may starve reads of own writes, so it was not kept.
At 225 µs a read, the driver alone needed most of these cores. That semaphore has since been deleted, since the threads bound the reads anyway.

A peer whose reads are nearly all cached also makes too few calls to notice that its own cores are full.

## With 75 peers on 32 cores

The aim is to answer nine tenths of the best rate with a p99 of 50 ms, at three times that load, and to be normal within 2 s. **Both parts are missed**, but there is no collapse.

Each column is one run on an idle 32-core AMD EPYC virtual machine. They differ in both commit and warm-up. Reads rose from 6,000 to 36,000 a second for 20 s.

```sh
bin/bench run store --facts 115000000
bin/bench run overload --facts 115000000 --warmup 80 --ramp 30 --seconds 45    # the second: 170, 30 and 70
```

| | `b59cb0fe`, 80 s of warm-up | `14e1d628`, 170 s |
| --- | --- | --- |
| Answered a second | 11,771 | 18,181 |
| Offered over answered | 3.1 | 2.0 |
| Answered within 50 ms | 6,709 (57%) | 10,823 (60%) |
| Reads that failed, nearly all as overloaded | 474,017 | 355,055 |
| Time-outs in the whole run | 286 | 4 |
| Normal after | Not in the 15 s that were left | 4 s |
| Thousands answered a second, each 10 s | 5.9, 11.2, 12.4, 6.8, 6.0 | 6.0, 16.3, 20.1, 6.1, 6.0, 6.0, 5.9 |
| Claim p99 before, and in the last step, ms | 13.4, 56.1 | 5.2, 7.8 |
| Commit p99 over the run, ms. None failed | 26.2 | 14.5 |
| Age of a peer's basis, p99 and worst, s | 4.4, 7.2 | 1.4, 3.4 |
| Before it, a peer's µs a read, and the part for compiling | 1,411, 810 | 590, 200 |
| Before it, busy cores of the peers' 14 and the relays' 6 | 9.1, 2.4 | 4.4, 2.4 |

Both audits passed. No answer was wrong, with every value checked in one answer of 16.

The best rate was not found separately. The second run was offered only twice what it answered, so it is milder than the aim's case.
The limit is probably the peers' cores, but the report gives their use only before the overload. Nor does it say here how many refusals were the driver's own.
