# What the short path costs other features

The aim was that nothing is over a tenth slower than in 0.6.0, `2f0ff918`. **A small claim's first read, its history and a pull of many referrers miss it.** The rest is level or faster, as far as these runs can tell.

## Method

`2f0ff918` and `e11e64fe` took turns on four cores of a machine at a load of about 60, with `bin/bench wide --claims 10000`. Java and HTTP were timed twice, in both orders, though the second round left out some features. The command line was timed once.
A cell varies up to twofold between runs, so only what lost in every pair is listed. [Every figure](experiments/wide/runs-0.7.0.txt) is kept. No answer was wrong, and no call was refused.

| ms | 0.6.0 | Now | Why |
| --- | --- | --- | --- |
| Pull of a small claim, Java | 0.010, 0.008 | 0.050, 0.057 | A first read calls the relay, where it read the shared file. That was accepted |
| The same over HTTP | 1.5, 1.5 | 3.0, 1.8 | Probably that call, which [takes another thread](read-log-cost.md#after-the-short-path) |
| `with` on a small claim, over HTTP | 3.1, 3.0 | 3.6, 3.7 | Not traced. In Java it is faster |
| History of a small claim, Java | 0.07, 0.13 | 0.53, 0.33 | 78% of it is the wait for the relay, whose side was not profiled |
| The same with its components | 0.07, 0.14 | 0.27, 0.24 | Not profiled |
| Pull of 10,000 referrers, Java | 32, 29 | 44, 54 | Its profile is flat. Calls and the cache's look-ups are about a seventh each |
| A read's p99 beside a sweep, Java | 3.0, 3.2 | 9.5, 13.8 | A third run had 3.4. The sweep's four threads fill the cores |

Over HTTP that p99 fell from 850 and 2,900 ms to 40 and 160. A command takes about 0.7 s in both, and none of its cells differs by a fifth. Import, `verify`, backup and restore are level.

## On an idle machine

`2f0ff918` and `bdb4532d` took turns on 8 of 32 cores, three times each, with other benchmarks on the rest.

| ms | 0.6.0 | Now |
| --- | --- | --- |
| **Pull of a small claim, Java** | 0.024, 0.011, 0.020 | 0.23, 0.23, 0.21 |
| **The same by `entity`** | 0.012, 0.009, 0.009 | 0.20, 0.21, 0.20 |
| **Its `datoms`** | 0.008, 0.007, 0.007 | 0.013, 0.050, 0.016 |
| **Its history** | 0.42, 0.24, 0.26 | 0.38, 0.45, 0.36 |
| The same with its components | 0.46, 0.24, 0.30 | 0.31, 0.34, 0.31 |
| **Pull of 10,000 referrers** | 72, 27, 25 | 74, 47, 66 |
| Pull of a small claim, HTTP | 3.7, 1.8, 2.6 | 2.9, 3.6, 3.0 |
| `with` on it, HTTP | 5.5, 4.7, 7.4 | 5.0, 5.6, 5.0 |
| A read's p99 beside a sweep, Java | 3.1, 1.7, 1.4 | 1.1, 3.6, 1.2 |

So three of the earlier losses cannot be told from noise. A large `with` over HTTP lost in every pair, with 60, 42 and 55 ms against 38, 31 and 34. It had not before, and was not traced.

The bold ones have one cause, and **none was mended.** In 0.6.0 a peer on its relay's machine read the relay's file, and now it calls. A call to an idle relay takes 0.2 ms there. A peer on another machine always called.

The referrers take up to 40 calls of 256 values. On four crowded cores, a loop of that pull was level from about its 40th round, at 24 to 39 ms against 29 to 48. So the loss is in code that is still cold, presumably at both ends.
A busy spell would not help a first read, since its misses go to the relay too.

## Embedded claims in `bin/rivals`

Both ran under today's driver, with 5,000 claims. These are thousands of reads for a processor second on 8 threads, from one run each.

| 0.6.0; now | Small, now | Small, as of | Large, now | Large, as of | Worklist |
| --- | --- | --- | --- | --- | --- |
| With writes going on, one after the other | 80; 97 | 88; 122 | 11.5; 10.8 | 21.4; 22.6 | 3.4; 86 |
| With writes, both at once on the same four cores | 62; **1.6** | 67; 71 | 9.5; **6.9** | 17.0; 19.1 | 0.3; 1.0 |
| With none, both at once | 81; 100 | 86; 92 | 11.1; **8.7** | 19.9; 18.5 | 1.1; 15 |

With cores of its own the new peer is level or faster, [on an idle machine too](rivals-0.7.0.md#beside-060). On full cores it went on calling its relay through the first windows, so its [busy spell](short-path.md) had not begun.
The likely cause is that one queued call bars a spell for a minute. That was not proved, and nor was the loss of large claims there traced.
