# The thin peer

## The problem

At 160 reads a second, a peer took [650 to 1,000 µs a read](read-path-measured.md), where the yardstick takes 200. The aims were 200 µs in the call, 300 in all, and 5 s of compiling,
with no flag or cache that an application must set up.

**All three are missed.** On a quiet machine a read now takes about 490 µs, where it took 630. Of that, 280 is in the call, and a peer compiles for 8.9 s.

## Method

[`side-by-side.sh`](experiments/thin-peer/side-by-side.sh) gives each of four builds one driver of the standard load, at the same time and on the same two cores. The cluster had 8 million facts and 150 tx/s.
Its claims are small: a read receives 2 KB, against 4.9 at the full rate of writes. Compiling includes the driver's own code, which is about 3 s.
[`PeerStart`](experiments/peer-start/PeerStart.java) times a start. Both ran on JDK 25, on a machine whose other cores were busy.

## Where the time goes

A claim's call has no hot spot. One profile of 3,600 samples had 1,049 different leaves, and a method that only calls the next took 1 to 2 µs. That suggests waits for memory, which this machine cannot count.
These are its shares after changes 1 to 3, in a peer's third minute:

| Part | Share |
| --- | --- |
| Walking the layers, decoding values and building rows | About 28% |
| The kernel: one write, one wait and one read | 20% |
| Finding and caching the claim and its parties | 10% |
| BoringSSL | 7% |
| Unpacking | 5% |
| Sockets and frames, in Java | 4% |
| Some forty other classes, none over 3% | The rest |

The last redesign made a claim's call a fifth dearer. Unpacking is 5 points of that, and the limiter, the hedge and a counter that was found by name are about 3. The rest was not found.

Compiling does have hot spots. In the first profile, the optimizing compiler spent 2.3 of its 10.4 s on `Pull.complete`, and 1.6 on the two halves of `Host.exchange`.

## What was built

1. **Calls use no Netty,** on any role. `TlsChannel` is a socket, a selector and BoringSSL's bindings. Both kinds of connection use it. A caller writes its own request,
   and a connection that carries many calls has one thread for the replies. Netty only serves. The JDK still judges certificates.
2. **Smaller units of compilation.** A pull recurses in one method, which is too large to be copied into its callers. What a late call does is `Outlined`.
3. **A shorter way from a number to its history.** A look-up makes no scan and hashes its value once. A lone key needs no maps, and a reply no future. A cache entry has its key's parts.

Each row adds one change to the row above. Cells have three runs.

| | µs a read over the first 160 s | Of that, in the call | Compiling | Other threads, with the start | µs in a claim's call, last 40 s |
| --- | --- | --- | --- | --- | --- |
| `000cff41` | 1,114, 1,081, 1,132 | 368, 363, 369 | 517, 491, 523 | 210, 211, 223 | 289, 281, 242 |
| 1 | 1,112, 1,036, 1,123 | 351, 343, 356 | 561, 495, 554 | 184, 183, 189 | 250, 249, 245 |
| 2 | 1,083, 1,036, 1,068 | 379, 350, 360 | 519, 486, 502 | 169, 184, 187 | 268, 278, 235 |
| 3 | 988, 986, 1,020 | 336, 337, 345 | 455, 458, 472 | 181, 175, 186 | 257, 294, 236 |

So compiling fell from 12.3 s to 11.1. **The transport by itself compiles more, not less,** and the smaller units give back some of its gain in the call. The last column is too noisy to rank the changes.

In an earlier run, on a busier machine, the old build took 1,416 µs with 688 of compiling, and three new ones 1,159 to 1,228 with 521 to 575.

| To the first answer | Classes | Processor seconds |
| --- | --- | --- |
| `000cff41` | 5,110 | 3.7, 3.4, 3.8 |
| `6b8c9228` | 4,580 | 3.0, 2.9, 3.2 |

## Together, on a quiet machine

The two builds ran in turn on 32 cores, with 40 readers at 160 reads/s each and 3,000 tx/s. No read failed, no answer was wrong, and every audit passed.
The new build lacks only the change to the cache's entries.

```sh
bin/bench run steady quick --peers 42 --reads 6400 --warmup 75 --ramp 20 --seconds 20
```

| Runs 1, 2, 3 | Before, `000cff41` | After, `6b8c9228` |
| --- | --- | --- |
| Peer, µs a read | 628, 595, 652 | 491, 525, 488 |
| Of that, in the call | 314, 322, 355 | 279, 300, 272 |
| Compiling | 216, 165, 183 | 139, 150, 145 |
| Collecting | 24, 34, 33 | 12, 11, 10 |
| Other threads | 74, 74, 81 | 61, 63, 60 |
| A peer's compiling since its start, s | 10.9, 10.4, 11.6 | 8.9, 8.7, 8.9 |
| First answer with all starting at once, median s | 11.5, 10.9, 13.7 | 10.6, 10.1, 10.9 |
| Whole claim p50, ms | 0.74, 0.74, 0.89 | 0.68, 0.73, 0.67 |
| Whole claim p99 | 5.0, 5.6, 6.8 | 4.5, 6.3, 4.7 |
| Commit p50 | 2.2, 2.2, 4.4 | 2.2, 2.4, 2.2 |
| Commit p99 | 10.2, 10.5, 15.7 | 8.4, 10.7, 10.0 |
| Relay, µs a read | 352, 366, 392 | 348, 378, 358 |
| Storage's cores | 1.4, 1.4, 1.4 | 1.5, 1.5, 1.5 |
| Cores that the host took | 0.0, 0.0, 1.1 | 0.0, 0.3, 0.0 |

The p99s overlap. Storage took a tenth of a core more in each run, for a cause that was not traced. Twenty seconds hold only a few collections, so that row's gain may come from where they fell.

## What was not kept

| Option | Result | Why not |
| --- | --- | --- |
| The JDK's TLS in the same channel. The yardstick uses it through `SSLSocket` | One run: 1,152 µs against 1,019, with 1.9 s more compiling. In an overloaded run, 4.8 s more | It remains for systems that BoringSSL is not built for, where Netty used it too |
| [Loading BoringSSL without Netty's `OpenSsl`](experiments/thin-peer/load-alone.patch) | A start of 2.7, 2.4 and 2.6 s, with 3,960 classes | A process that later serves TLS would load a second copy, and bind the same methods to it under live connections. A class loader for the bindings would make it safe |
| zstd through JNI, and not the foreign function API | 300 fewer classes, and a start of 2.7, 2.9 and 3.0 s against 3.2, 3.0 and 3.3. Reads were level | Applications get that library as it is, so only Varve's own jar would gain |
| A cache of 12 MiB in place of 96 | One run: collecting 7 µs against 15, and a level call. 11% more calls, and a third more bytes | The cache about pays for itself in the peer, and spares the relay. It was not tried with 500,000 open claims, where it hits less |
| Making the client of storage and its histogram when first needed | Not built. Each is about 30 ms of a start | It would slow the first read after the relays fail |

Two flags show how much is left in those directions. Each is one run, beside a peer that took 349 µs in the call and 468 compiling.

| Flags | In the call | Compiling |
| --- | --- | --- |
| `-XX:FreqInlineSize=60 -XX:MaxInlineLevel=6` | 392 | 284 |
| `-XX:+UseTransparentHugePages` | 312 | 489 |

Even with little inlining, compiling takes 6.8 s, and the call pays an eighth more for it. So more barriers will not reach both aims.

## Wrong guesses

- That Netty was much of a peer's compiling. Most of its methods ran too seldom to reach the optimizing compiler, where the time goes.
- That the pull's 2.3 s would be saved in every run. That profile was of a starved peer. In calm runs, change 2 saved 0.2 to 1.2 s.
- That two cores could hold the cluster if it used only the quick compiler. That run was overloaded throughout.

## What is left

- Linking lambdas and method handles at the start makes the compiler spend 1.3 s on `MethodType.makeImpl` and the class writer. The driver's libraries cause some of that.
- Checking the nodes' certificates takes 0.25 s in the JDK, and up to 0.6 s of compiling. The bindings have no call that gives BoringSSL an authority.
- A claim's parties are cached one by one, each about ten objects deep. Keeping them with their claim could save much of the cache's 10%.
