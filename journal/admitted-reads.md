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
| Reads fail with no fault, in a load's first seconds | **Not traced.** Its harness needs ten quiet cores |
| Many reads fail while relays fail (C161), or are all cold (C157) | Causes in the logic are fixed. **Their checks have not been run since** |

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
So C157 and C161 had causes besides capacity. How much of them is left is unknown until their checks run on quiet cores.
