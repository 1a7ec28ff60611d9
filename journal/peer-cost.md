# Small changes to a peer's cost

## The problem

[The peers' processors limit the main job](seventy-cores.md). At 160 reads a second a read takes [about 490 µs](thin-peer.md), and the aim is 300, with no flag that an application must set.

**The aim is still missed.** The changes that were kept save a few per cent. JVM flags save more than any of them, and do not count.

## Method

Three to six drivers ran at once, as in [`side-by-side.sh`](experiments/thin-peer/side-by-side.sh), on 8 million facts with 70 to 200 tx/s. The cluster and the drivers shared four cores of a machine whose
other 28 were overloaded, and builds ran at times. So a read cost up to twice what it did in the earlier entry, and **differences under a tenth are within the noise.** No answer was wrong.

A *calm* run lasts 140 or 150 s. Its compiling is that of the whole run, and its other figures are of the last 40 s. A *starved* run has four drivers on one core, and is timed from second 70 to 120.
Figures are µs a read.

## Where the time goes

- Datalog and histories are 15% of reads, and 18% of the time in calls. The relay runs them, so the peer parses and plans nothing.
- In a peer's first 150 s, compiling costs as much as the calls. Of the calls' time, 36% is in the profiling tier, 17% in the interpreter and 15% in optimized code. Most of the rest is native code and the kernel.
- The optimizing compiler made 1.5 MB of code in 976 units, none over 3%. A fifth was the driver's, and a ninth the JDK's own code for linking lambdas.
- A chain of methods that each run once a read is often compiled twice, from its top and from the next method down.

## What was kept

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| An overtaken reply stays current | Starved: fetches of parties that were cached but short, in about 12,000 reads. One run, two peers each | 284, 215 | 0, 0 |
| | Starved: calls a read. Three runs, two peers each | 0.70, 0.68; 0.68, 0.67; 0.70, 0.71 | 0.66, 0.65; 0.67, 0.65; 0.69, 0.67 |
| | Starved: a claim's call | 979, 945; 856, 828; 855, 1,349 | 922, 815; 876, 815; 1,056, 772 |
| One question a second to the log group, not two | Calm: other threads | 82, 96, 88 | 71, 86, 75 |
| | The same, in the last 80 s of 300 | 69 | 70 |
| The driver asks for a query's t after the query. This is no gain of the product's | Calm: a query's call, with the first patch of the next table | 632, 803, 638 | 506, 599, 567 |
| No stream in the search for a fork | Not timed alone. It was about 1% of the calls in a profile | | |

**Overtaken replies.** An entry was current only if it covered the newest t. When two calls overlapped and the later one's news came first, the other's claim and parties were cached as short.
The next read of that claim then took one call for the claim and a second for its parties. On 70 cores, calls for parties were 9% of a starved peer's calls for claims, by time, though some may have had other causes.
The peer now keeps the last 16,384 hashes of the news, and checks a late reply against them. Starved peers still refused reads, with and without this.

## What was not kept

| Option | Result | Why not |
| --- | --- | --- |
| [Fewer streams and lambdas](experiments/peer-cost/fewer-lambdas.patch) on the path | A claim's call took 434, 490, 470 against 408, 498, 424 | No gain could be seen. The profile promised 3% |
| [A varint reader that is too large to inline](experiments/peer-cost/unrolled-varint.patch), of which there were 88 copies | Compiling took 724, 892, 786 against 732, 826, 786 | No gain |
| [Outlining the look-up and the date](experiments/peer-cost/outlined-look-up.patch), with a written `Keyword.equals` | Compiling took 847, 846, 804 against 724, 892, 786, and made 1 to 13% more code | Worse. The likely cause is that each new unit is compiled twice |
| [48 blocking connections](experiments/peer-cost/more-connections.patch) in place of 8 | One run of six peers on a core, with the flags below. Over all of it: 1,567, 1,573, 1,551 against 1,567, 1,746, 1,712 | A slow relay would get thousands of handshakes, which was not measured. It is worth another try |

## Flags

| Flags | Measure | Without | With |
| --- | --- | --- | --- |
| `-XX:+UseTransparentHugePages` | The call, over the whole run | 768, 764, 1,010, 666 | 793, 677, 849, 622 |
| | The call, at the end | 528, 486, 664, 532 | 583, 484, 643, 430 |
| | The same, in the last 80 s of 300 | 389 | 334 |
| Those, and `-XX:FreqInlineSize=120 -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000` | Compiling | 863, 827, 796 | 529, 528, 545 |
| | The call, at the end | 484, 643, 430 | 488, 517, 431 |
| | The same, in the last 80 s of 300 | 330 | 334 |
| Huge pages and the quick compiler alone, one run | Compiling; the call at the end | 863; 484 | 107; 669 |

The manual advises the first two. The standard load runs with neither, since its drivers stand for applications that set no such flag. What less inlining costs a long report was not measured.

## Wrong guesses

- That queries and histories cost far more than their share.
- That linking string concatenation was much of a start. It was 60 ms in a profile, against 750 for lambdas.
- That two cores could hold the cluster. The first run was overloaded throughout, and was thrown away.
