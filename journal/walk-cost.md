# What is left in the walk

A peer's machine was full at full size, and [the walk was 44% of a claim's call](second-34.md#whose-compiling-it-is). The aim was a quarter off a peer's time for a read.
**The changes here take about a fifth off the walk, which is 5 to 8% of a claim's call, and 7% off a query's.** Five larger designs gained too little, and a read allocates about as much as before.

## Method

All figures are processor time on a machine at a load average of 30 to 200, so only ratios within a row count.

- [`WalkCost turns`](experiments/one-walker/) gives builds rounds in turn in one JVM. Its mean claim has 60 components, 300 plain values and 38 refs to people. "Cold" now sleeps for 2 ms before each read, while other work takes the core.
- Real drivers ran side by side on two cores, each with another build, against one relay. The store had 14 million facts and 200 commits a second. A copy of `EmbeddedTarget` timed every call. The figures are from the last third of 90 to 120 s, at 240 to 320 reads a second each.

In real drivers on that machine the walk was 31% of a claim's call, and the exchange with the relay 45%.

## What was kept

| Change | The walk, hot; cold | In real drivers, µs a call |
| --- | --- | --- |
| Names from one array, with the usual entry read without a reader | 0.85 to 0.91; 0.87 to 0.95 | 201, 203 to 192 |
| `Decoder`, which sizes a value in the branch that decodes it | 0.94 to 0.99; 0.94 to 0.96 | |
| One plan for equal leaves of a pattern, looked up before any other work | Within the noise, and 1.7 KB less | |
| Those three together | 0.81 to 0.86; 0.84 to 0.91 | 169, 168 to 161, 164 |
| No options for a bare selection, no loop over a lone layer, and appending to a list in place of inserting | 0.96 to 0.98; 0.94 to 0.95 | 196, 200 to 191, 196 |
| A relayed query without four lambdas and reflective copies. A history encodes its entity once | | A query 187, 185 to 173, 172. A history 206, 209 to 204, 207 |

All of them against none, three drivers each, at a load average of 180:

| µs a call | Before | After |
| --- | --- | --- |
| Whole claim | 224, 233, 229 | 223, 207, 204 |
| History | 208, 243, 213 | 240, 226, 210 |
| Query | 184, 193, 189 | 186, 181, 171 |
| KB that a claim allocates | 44.2, 44.1, 43.8 | 43.0, 43.4, 42.7 |

Two causes are easy to miss. `ArrayList.add(index, …)` calls into G1's runtime even when it moves nothing. And until a method is optimized, each capturing lambda in it is allocated by a call into the JVM. At 16 queries a second, that lasts five minutes.

## What lost

Ratios are to the walk of 009f7bfda. [The patches](experiments/walk-cost/) are drafts that give the right answers for this load only.

| Option | Hot; cold | Why not |
| --- | --- | --- |
| A loop on raw bytes for each run of plain values, [again](one-walker.md#what-lost) | 0.83 to 0.87; 0.91 to 0.93 | No better than the first row above |
| [A table of each entity's last entries](experiments/walk-cost/table.patch), and then a pass that builds its row | 0.86 to 0.93; 0.90 to 0.91 | The same |
| [One long loop](experiments/walk-cost/one-loop.patch), with a cursor in registers | 0.87, 0.88; 0.90, 0.94 | The same |
| A short way for ordinary components beside the general one | 0.69 to 0.88; 0.94 | Cold, the added code costs what it saves |
| [A second walker](experiments/walk-cost/second-walker.patch) for plain patterns, with no rights, holes or count of memory | 0.67 to 0.74; 0.72 to 0.79 | About 3% of a call beyond what was kept, for a second copy of a pull's rules |
| [Shared keywords](experiments/walk-cost/keywords.patch), with their bytes side by side | 0.93, 0.94; 0.99, 1.00 of the kept walk | 5.4 KB less, but real drivers took 198 and 203 µs against 196 and 200 |
| A mask of a layer's older members, a search without branches, varints by eight bytes | Within the noise, or slower | |
| Keeping a hot claim's rows until the next collection | Not built | By estimate a third of reads would find some, and each row's people must be checked again: a seventh of the walk |

Wrong guesses:

- That the garbage was the cost. Fetching a claim's layers into the processor's cache and allocating 24 KB take 9 µs of a cold walk of 52, and a fifth less garbage changed no time.
- That a plan's scattered objects were. Touching all of them added 0.1 µs.
- That one step took a third of the walk, as two profiles said. The compiler had credited it with the code around a boxed long, and `-XX:-EliminateAutoBox` gives a true profile.

## What stands in the way

After the first three changes, a claim's call was 41% the exchange with the relay, 23% the walk, and 17% unpacking and caching. The walk is flat. Decoding values is a fifth of it, and no line takes over 4% but the making of strings.
Even the barest prototype, which knew the pattern and counted no memory, took 0.55 to 0.69. So **no walker that builds the whole result can take a tenth off the call from here.**

The walk, the lists and histories were about 150 KB of the 1,500 that the optimizing compiler made in a driver's first two minutes. Their compiling was left alone.

[A new peer's first reads](experiments/walk-cost/FirstReads.java) took 34 to 43 ms for a pull, 9 to 12 for a history and 7 to 8 for a query. Most of its numbers name no claim, so that leaves out the walk itself. Connecting took 510 to 610 ms on the same thread, and the process 2.3 to 2.6 s by its thousandth pull. So [the start](peer-start.md) is what counts, and it is unchanged.

## The fixes after 0.7.0

[`ListCost`](experiments/walk-cost/ListCost.java) runs the load's three queries in memory, with both builds in turn. The fixes of totals, typing and rights cost them 5% at most.

| µs | dd91c872a | 009f7bfda |
| --- | --- | --- |
| Worklist | 202, 220, 179 | 211, 216, 183 |
| Totals | 34.8, 32.5, 31.3 | 36.0, 34.3, 32.0 |
| A party's claims | 15.6, 14.6, 13.9 | 15.2, 15.0, 14.1 |

## Embedded reads and HTTP

`bin/rivals varve` ran in turn on four cores. 6b5c9a491 has the new cache and other changes too. These are the µs of a read on eight threads, in the client for Java and in the server for HTTP.

| | dd91c872a | 6b5c9a491 |
| --- | --- | --- |
| Java: small claim, now; as of | 8, 7, 12; 7, 7, 7 | 7, 7, 7; 6, 7, 10 |
| Large claim, now; as of | 79, 73, 75; 68, 55, 54 | 61, 62, 79; 48, 57, 64 |
| Worklist | 17, 15, 20 | 15, 18, 21 |
| HTTP: small claim, now; as of | 230, 290, 285; 216, 226, 214 | 221, 238, 244; 177, 231, 267 |
| Large claim, now; as of | 404, 452, 384; 324, 379, 357 | 315, 448, 426; 328, 334, 390 |
| Worklist | 205, 283, 277 | 246, 262, 349 |

Claims were quicker or level in the first two pairs. **In the third, the new build was mostly slower.** The whole test suite then ran beside it, at a load average of 200, so it needs repeating on a quiet machine.
