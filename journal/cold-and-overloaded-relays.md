# Cold relays and overload, on real processes

[Shedding](overload.md) worked in the simulation, where computing is free, and not on real processes. [Cold relays](bugs/C157-cold-relays.md) loaded slowly under load.

Every figure is of one run, on six cores of a crowded machine whose speed changed by two and a half times between runs. So trust the shares and the causes more than the rates.
The store is `quick`. Two relays had a core each, and two or three reading peers shared two, with 256 threads each. No answer was wrong.
The kept rows ran with a later race against storage, which [was then withdrawn](bugs/C161-reads-while-relays-fail.md#why-peers-left-a-relay-that-was-not-hurt).

## Every relay wiped, at 2,400 reads a second

| Build | The loader's share of its core | Loading, s | Reads stop failing after |
| --- | --- | --- | --- |
| With no reads | About 45% | 20, 23 | |
| `48d812ae` | 7%, and later 16% | 49 | Not within 65 s |
| Four fetches of each kind at once, four times the loaders, and no early hedges | 18% | 51, 56 | Not within 55 s |
| Calls also get only an eighth of the time | 45% | 33, 37 | Not within 55 s |
| Half as many loaders as that, and peers shed when their pool is full | 32% | 38, 41 | About 50 s |
| **Relays' refusals keep a peer shedding** (kept) | 39 to 47% | 30, 33 | About 41 s |

- **The guess was that misses took the cores.** Limiting them gained nothing. The network threads were full of calls of every kind, in code that was not yet compiled, and the loader's replies queued behind them.
  The fourth row also has the transport that gives replies threads of their own, so its gain is of both changes.
- **More loaders starve the compiler,** and the relay is then slow once it is warm. They would starve the feed too.
- **Peers swung between the two relays,** one over 40 times in a minute. One lost read made them hedge after 50 ms, and each hedge that won counted as another loss. That detector is deleted.
  One failed read moves a peer again, but only to a relay that is warm and up to date.
- **Refused reads waited for the retry budget** until they timed out, and held the application's threads. They now fail at once after 3 s of that.

**While all relays load, still only about a quarter of the reads are answered.** The rest are now refused at once. In the fifth run, one relay was first paused for 4 s, and then the other was wiped. No read failed in either.

## Loading costs 18 processor seconds a GB, not 5

[`LoadCost`](experiments/relay-loading/LoadCost.java) loads 537 MB, as unpacked, four times in one JVM. It took 32, 19, 18 and 20 s a GB.

| Part | Share |
| --- | --- |
| zstd, for layers; for blocks | 17%; 14% |
| Decoding, merging and copying rows | 22% |
| Building layers and headers | 13% |
| The store | 7% |
| The network | 7% |

The profile is flat, and zstd alone exceeds the aim, so nothing was tuned. Relays that are cold together divide this cost. Compiling adds 9 s to each.

## Overload

Reads a second in 15 s of overload. The peers were the limit on one core, with 15,000 offered. The relays were the limit on one core, with 24,000 offered.

| Build | Peers: answered | Within 50 ms | Relays: answered | Within 50 ms |
| --- | --- | --- | --- | --- |
| `48d812ae`, with the mended driver | 2,771 | 1% | 11,322 | 69% |
| Reads are shed as they begin. The driver still prepares them under its lock | 5,505 | 40% | 6,316 | 77% |
| **A full pool is overload too** (kept) | 6,060 | 61% | 15,371 | 83% |
| The same with 32 threads, which hide the queue | 4,432 | 0% | 6,861 | 4% |

Without the first 3 s, the kept row has 73% and 87%. It was normal 4 s and 1 s after the overload. **The aim of 90% is missed.**
The last row was meant to give the best rate, but the machine's speed hid it. The relays were offered only 1.6 times what they served in the kept row.

| Cause | Change |
| --- | --- |
| The driver hid the overload. On full cores six workers queued at its lock, and 250 rested | It wakes them when it is 10 ms late, and prepares late reads outside the lock |
| With a full pool, reads begin only as others end. A peer that was already busy saw no surge | That counts as a backlog, once over 100 reads are under way |
| Cached reads were never refused, and alone could fill the peer's cores | Reads are refused as they begin |
| The usual rate was let in even with 200 reads under way | Then only its cached reads are |
| One starved period counted as half a second of calm | Shedding goes on while the peer is crowded |

**The cost:** a program that loops on over 100 threads, and so fills the peer's cores, looks like a full pool and gets refusals.

## Fewer layers and runs

A [full layer](packed-families.md) is now as large as all before it, where it was half. A write also moves a family's short last runs of pages. That restores the bounds of under 6 layers and under 4 runs.
A read of the past may be sent more, and a write copies more. Neither was measured.
