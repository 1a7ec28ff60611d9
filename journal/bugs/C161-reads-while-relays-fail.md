# C161: reads at a known basis fail while only relays and the writer are hurt
Status: open. The causes in the peer's logic are fixed, but the run still fails on full cores.

## How it showed

`bin/faults run --spare-storage --rounds 4 --writes 700 --reads 1000` [failed 663 and then 1,529 reads](../reruns.md), from the load's first seconds on.
The guess was [C24](C24-starved-cores.md). But this run has no warm-up: its first fault, a cut-off relay, also begins with the load.

## The trace

[Temporary instruments](../experiments/read-trace/README.md) sampled each slow read's state and stack twice a second, and each thread's wait for a core.
Each run was made once, at `6b5aa725`. None lost a write or gave a wrong answer.

| Run | Cores | Writes, reads a second | Rounds | Differs by | Failed reads |
| --- | --- | --- | --- | --- | --- |
| A | 4 | 280, 400 | 1 | 40 swaps a second | 382, of which 207 `not-ready` |
| B | 4 | 30, 60 | 1 | 5 swaps a second | 0 |
| C | 4 | 280, 400 | 1 | As A, with the harness's links on platform threads | 347, of which 7 `not-ready` |
| D | 8, of which other work took half | 700, 1,000 | 4 | | 2,987 |
| E | 8 | 700, 1,000 | 4 | The three fixes | 862 |

D and E had different shares of their cores, so they do not measure the fixes.

| Samples of the failed reads | A | C | D | E |
| --- | --- | --- | --- | --- |
| Waiting for storage | 76 | 110 | 731 | 1,678 |
| For another read's fetch of the same key | 186 | 132 | 344 | 934 |
| For their basis | 1,091 | 49 | 60 | 431 |
| For a relay's reply | 303 | 200 | 1,562 | 69 |
| For the peer's own follower to catch up | 126 | 3 | 3 | 0 |
| For a lock | 56 | 7 | 87 | 66 |
| Runnable, with no carrier | 386 | 107 | 129 | 206 |
| Anything else | 110 | 27 | 47 | 58 |

No sample was in a back-off from a relay, or waiting for memory. Of slow reads, failed or not, 96 samples waited for `ReadMemory`'s lock. A back-off from storage would count as a wait for storage.
The sampler was starved too: it caught 1,875 of the failed reads of D, and all those of E.

## Causes that are fixed

Each fails in the simulation, where no core is short. The tests are in `RelayLossTest`.

| Bug | Evidence | Fix |
| --- | --- | --- |
| A peer left a slow relay for one that was cut off, because that one answered an old read first | In C, a peer left a relay at t = 337 for one at 86. In the next three seconds it began 244 reads that timed out | The next relay must also have reached the peer's position |
| A read waited for a relay that lacked its t for up to 4.4 s, whatever its own limit | In the simulation, a read with a limit of 3 s failed while storage was idle | With under 3 s left, and after 1 s, it asks elsewhere |
| With every relay cut off, a peer never came to storage. A probe asked only for the peer's own position, which stood as still as the relays', so the peer went back to the first before it had given up the last | In the simulation, a peer could not read its own write for 60 s | A probe also asks for what the log had when the peer left |

## Further causes

The [work on overload](../overload.md) answers the first three. A peer makes 32 reads of storage at a time, only three failed reads move it, and its patience with a relay that is behind is fixed.

1. **A peer's first turn to storage overloads it.** In E, 844 of the 862 failures came in two bursts of 7 and 10 s, each on one peer, around a first turn to storage.
   In the second burst, the other embedded peer turned to storage in the same second and the same process, and failed no read. Its own way there was still open and warm from the first burst.
   So it is not the cores alone. Every read in flight moves at once to an empty cache, and nothing bounds them. Whether they then queue in the peer's lanes or in the keepers was not traced.
2. **One read moves the whole peer.** The first burst came when storage answered one read before a relay that had no fault. In D, peers also did so seconds after returning to a relay that had restarted.
3. **Patience outgrows the read's limit.** A timer that is 250 ms late makes a peer give each relay two periods of 2 s to move on. A read has 5 s.
   A peer whose write was acknowledged knows that this t exists, and does not use that. `aPeerThatWasLateReadsItsOwnWriteWhileItsRelaysAreBehind` showed it.
4. **The cores are full, as in C24.** In E's first minute none was idle, compilers took about 38% of them, and the clients' carriers waited about seven times as long as they ran.
   All of E's failures came in its first 50 s. The three later rounds had the same faults and up to 22% idle. They failed no read, though the slowest took 4.9 s.
   B's cores were about as full as A's, and it passed.

The harness adds a fault of its own. A relay's calls pass through virtual threads of the clients' process. In A a new virtual thread waited up to 5 s for a carrier, and the peers stood at one t for over 5 s.
C, with those links on platform threads, had 7 `not-ready` failures for A's 207, but about as many failures in all. So the guess that the links explain C161 was wrong. The harness is unchanged.

## After the work on overload

The whole command ran on six cores of a crowded machine, where it is meant for ten. Each run was made once, and the old build was not run beside them.

| Build | Rounds | Failed reads at a known basis |
| --- | --- | --- |
| `0723f8c2`, which shed too much | 4 | 37,351 |
| `d28c206e` | 4 | 787 |
| A little later, with logging, while a full test run shared the cores | 1 | 5,394 |

In the last, peers had no relay for 54 s, and most failed reads were waiting for a turn at storage. Turns have since been given by deadline. That has not been run.

## Why peers left a relay that was not hurt

A hedge that won counted as a failed read. After one such read a peer hedged at 50 ms, so on busy cores any relay "kept failing". [With cold relays](../cold-and-overloaded-relays.md) that moved a peer over 40 times in a minute.
That the same happened in [the record of 53c627b0](../record-53c627b0.md) is inferred. The detector is deleted, and the log now says how a relay failed.

Three smaller runs then logged every failed call, on six crowded cores. No embedded peer left an unhurt relay for a failed read. They showed two more causes, which are fixed:

- When its relay was 10 ms late with a ping, a peer sent reads to the second, although that one was cut off. Each waited there for 400 ms.
- Once storage had answered a read, it raced every call from 50 ms on, and each win renewed that. Queries were taken back as soon, and then cost the relay several calls. It now ends after 5 s if the relay answers others.
  The last two runs waited 500 ms instead, which failed reads of several calls in the simulation.

**Reads still failed:** 466 in two rounds at 500 reads a second, before those two fixes, and none of them in the second round. Then 89 in one round at 600, and 1,308 while threads were being dumped.
The dumps show reads waiting for turns while the JVMs compile. Once, a peer's connection to the unhurt relay was silent for 3 s while another peer's was not. That was not explained.
With both fixes, two rounds at 500 failed 2, just after the first turn to storage. The machine may have been quieter by then.

## A run with 639 failed reads

An earlier run had 180. Each was made once. Only the later one's logs were read, chiefly their first 30 s.

What the logs show, in seconds from the first fault:

- At 0 and at 11, a relay was cut off and the writer's loss followed. Writes stopped for 3.7 s from 2, and for 7.1 s from 15.
- The second stop had no warm standby. The first writer was up again at 16.6, took over cold at 19.0, and wrote at 19.5. Requests then waited up to 5.4 s for the log.
- 479 reads timed out from 5 to 10, and 573 from 10 to 15, at any basis. So these came before the long stop.
- The first ten failures are all on one embedded peer, and were sent 3 to 5 s into the load. Queries then took up to 1 s on the unhurt relay.
- The first relay warmed up on an empty database, with no calls to itself.
- Before any fault, a storage node's write queued for 200 ms and then took 8 ms.

Guesses: the cores were full while cold code compiled, as in cause 4.
Nothing read points to the new client transport, writes on the network thread, news on demand or `DutyCycle`. Nothing clears them either: these lines do not time them.
Earlier runs differed more than 180 and 639 do. Only alternate runs beside `48d812ae` can tell whether this is a regression.

## After the fix of C180

One round ran on four cores, at 280 writes and 400 reads a second, with no start-up cache. Each run was made once, and the cores were far too few: writes stopped for seconds throughout the first.

| Build | Result | Peers that left for storage while one relay was cut off |
| --- | --- | --- |
| Before [C180](C180-starved-peer-reads-storage.md)'s fix | Stopped unfinished after 280 s | They read storage for about 100 s |
| After it | 4,618 failed reads, and nothing else broken | They were back within 7 s |
| After it, with the harness's links on platform threads | Stopped unfinished after 190 s, with 582 time-outs at any basis | None left |

So C161 remains, and these runs do not say whether 639 was a regression. They suggest that the harness feeds the failure.
A relay's links share carriers with the embedded peers' reads, so peers that read storage hold back the relay that would relieve them. Once both relays were lost, the second run's peers stayed on storage for 112 s.

The newest run, with 31 failed reads, is in [the admitted failures](../admitted-reads.md#failing-and-cold-relays).

## Refusals after a fault

The short path's rule of overload failed over 2,000 reads in one round. [Its successor](../a-fault-is-not-overload.md) refuses none there, and 20 to 73 time out.

## After the one judge

A starved peer now [gives its relay longer, and refuses less](../one-judge-of-overload.md). This bug's own check was not run again.

## Cost

A hedge makes one more call, at the same time as its read. A patient peer whose relay is over 2 s behind a read now leaves it sooner, perhaps for storage.
A read that its relay answers does no more work than before.

## Tests

`bin/test relay-faults` runs the command, by `reads_while_relays_fail.py`. It is expected to fail.
