# The new read path on about 70 cores

## The question

One idle machine [answers all of 75 peers' reads](shared-file-kept.md), though not within 5 ms. It cannot show three things that the full size depends on:

- Does a relay of 8 cores serve its share, about 83 peers, when each message crosses a real link? On one machine it has two cores and 25 peers.
- What does a real round trip add to the p99, beside the yardstick on the same machines?
- Do peers keep up at the full size's density, a fifth of a core each, when their machine also pays for the network?

The smallest cluster that answers them has two relays apart from 100 peers.

## The answer

**This size does not hold, so the full size was not tried.** The relays have room. Two of the three machines of peers could not keep up.
A zone's loss met its target, at a lighter load. No answer was wrong, and no transaction was lost.

## Method

There were 21 virtual AMD EPYC machines with 77 cores, in three zones, for 47 minutes or 60 core-hours. A round trip took about 2 ms, through tunnels that use the machines' own cores.
So messages are dearer than on a real network, and `fsync` is cheaper than on many disks. Every figure is from one run.

| Role | Machines and cores |
| --- | --- |
| Log; segments | 3 of 2; 9 of 1 |
| Transactors; indexer; relays | 2, 1 and 2 of 8 |
| Peers | 3 of 6, called A, B and C here, with 32 peers each |
| Writing peers | 1 of 4 |

```sh
hosts.sh ADDRESS import --facts 400000000 --open-claims 500000
hosts.sh ADDRESS density s1 --peers 32 --warmup 200 --seconds 80 --uniform-closed --start-at …
hosts.sh ADDRESS density s2 --peers 32 --reads-each 60 --warmup 160 --seconds 40 --uniform-closed --start-at … \
  --then 60:3000:9600 --then 60:3000:12480 --then 80:3000:15360
hosts.sh ADDRESS floor density f2 --peers 32 --warmup 70 --seconds 30 --uniform-closed --start-at …
hosts.sh ADDRESS density z1 --peers 12 --warmup 160 --seconds 80 --lose-zone b:40 --uniform-closed --start-at …
```

The import and `s1` ran `887fec6a`. The rest ran `5b8636a7`, which adds [the relay's disk](cold-claims.md) and epoll. Every run had 3,000 tx/s.

## 96 peers

Each machine is offered 5,120 reads a second at the full rate. Cells are for A, B and C.

| | Answered a second | Claim p50, ms | p99 | µs in the call | Cores of 6 |
| --- | --- | --- | --- | --- | --- |
| `s1`, the full rate | 5,113; 2,836; 2,762 | 5,898; 28,574; 28,574 | Refused | 486; 907; 922 | 5.7; 5.6; 5.4 |
| `s2`, 60 reads a peer | All but 544 claims on B | 2.1; 96; 13 | 8.2; 17,564; 159 | 376; 1,200; 685 | 2.3; 5.7; 5.7 |
| `s2`, 100 | 3,203; 2,572; 3,211 | 2.5; 2,703; 22 | 27; refused; 614 | 352; 1,069; 616 | 3.6; 5.6; 5.5 |
| `s2`, 130 | 4,147; 2,614; 4,151 | 2.0; 27,001; 54 | 22; refused; 2,277 | 322; 983; 551 | 3.2; 5.5; 5.3 |
| `s2`, the full rate | 5,153; 2,641; 4,595 | 2.2; 28,705; 3,867 | 40; refused; 20,316 | 300; 1,013; 535 | 3.9; 5.5; 5.5 |
| The yardstick, the full rate | All | 1.9; 1.9; 8.6 | 10.0; 9.6; 107 | 170; 161; 280 | 2.5; 2.4; 5.6 |

- **The peers' processors are the limit.** After the network and the host's share, a read may cost about 880 µs, with its driver. The same call cost from 300 to 1,200.
- **The machines differ in memory more than in arithmetic.** A loop of additions took 0.4 to 0.8 s on each. Reading 3 million objects at random took 1.1 to 1.4 s on A, and 1.8 to 3.7 on B and C.
  That fits [a call that mostly waits for memory](thin-peer.md).
- **That may not be all of it.** The yardstick did as well on B as on A, minutes later, and A itself was slow in `s1`. So the hosts may vary by the minute, or a full machine may make each read dearer and so stay full. These runs cannot tell which.
- **A starved peer makes more work.** Late calls and hedges took about a tenth of the peers' time. Some peers blamed healthy relays, called storage and followed the log themselves.
- **Little was shed by the peers.** Each driver has 32 threads, so the queue formed in front of them.
- **Compiling lasts for minutes.** Three minutes after their start, C's peers still spent 2.7 cores on it.
- **The relays have room.** In `s1` each took 3.4 or 3.5 of 8 cores, for about 5,400 reads a second. In `s2` the peers drifted to one, which took 3.4 cores while the other took 1.2, for 12,400 reads between them.
  A relay's share at full size is 13,300.
- Commits had a p99 of 9.5 to 11.1 ms, but for one stop of about a second, while the writer saved its file ([C159](commit-stops.md)).

A first run of the yardstick failed a third of its reads. It shared the relays' machines with real relays that were loading, so it was run again.

## 36 peers, and the loss of a zone

With 12 peers a machine, at 160 reads each, no read failed. Then zone b fell silent: the writer, a log member, three keepers, one relay and machine B. Its disks were deleted afterwards.

| On A; on C | Measured | Target |
| --- | --- | --- |
| Whole claim p50 before, ms | 2.5; 2.7 | |
| p99 before | **8.6; 9.0** | 5, or 1.25 times the yardstick's, which was not run at this load |
| Newest, by date and by number, p99 | 6.0 to 7.3 | |
| Own write, Datalog and history, p99 | 11.1 to 13.5 | 20 |
| Commit p99 before | **16.6** | 15 |
| Reads that failed in the loss | None | None |
| Claim p99 in its first 5 s | 44; 45 | |
| After that | 14.0; 14.7, or 1.6 times. The worst 5 s had 62; 64 | 2 times |
| Writes resumed after, s | 1.54, with none refused | 2 |

An own write's wait includes a round trip between two drivers, and those reads set the p99 here.
The time until a commit is visible could not be judged: it was 0 on A and 67 to 80 ms on C, whose drivers trust their clocks.

Without that zone, the audit found all 2,760,000 transactions of these runs in the log, once each and in order, and held 7.1 million answers against it. B's answers were checked only as they came.

## Loading

| | Measured | Target |
| --- | --- | --- |
| Import, with one indexer | 0.93 million facts a second. The full size would take about 107 minutes | 40 minutes |
| Both relays from storage, 5.6 GB each, beside that first yardstick | 144 s | 180 s, under the full load |
| A relay from its file | 51 s | 10 s |
