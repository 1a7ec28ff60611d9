# What a peer costs to start

A peer took about 4.5 processor seconds to its first answer, and 12 s of compiling in its first two minutes. The aims are 0.4 s and 5 s, with no flag or cache that an application must set up.
**The first is still missed about sevenfold, and the second was not timed again.** Two changes took 730 classes from 5,540, and about a sixth of the time to the first answer.

## Method

[`PeerStart`](experiments/peer-start/PeerStart.java) connects through one relay by calls, pulls a claim with `[*]`, and prints the process's processor time and the classes that it has loaded.
It ran on JDK 25 with a heap of 416 MB and no logger. The store had 600,000 facts, and nothing was written. It shared three cores with the cluster, on a crowded machine.

**The times are noisy:** one build took from 2.0 to 4.5 s, and the machine could not count instructions. A gain of under a tenth cannot be seen. The classes vary by about 20 either way.

## Each change by itself

Each row adds one change to the row that it names. The seven builds ran in turn, seven times. Then each ran at the same moment as the one that it adds to, five times, in the hope that they would share the noise. That helped little.

| | Change | Classes | Seconds, in turn | Median | Faster, side by side | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| A | None | 5,542 | 3.0, 3.1, 3.3, 3.1, 3.4, 5.0, 3.4 | 3.28 | | |
| B | A, reading the cluster file with Jackson's parser and not its mapper | 4,894 | 2.6, 2.8, 2.8, 2.4, 3.0, 3.6, 4.3 | 2.78 | 4 of 5 | Yes |
| C | B, with [`-XDstringConcat=inline`](experiments/peer-start/inline-concat.patch) | 4,893 | 2.9, 2.7, 4.2, 2.3, 3.2, 2.3, 4.2 | 2.89 | 3 of 5 | No |
| D | C, with parsed patterns in `FifoCache` and not Caffeine | 4,811 | 2.8, 2.7, 2.7, 2.7, 2.5, 2.2, 3.3 | 2.72 | 2 of 5 | Yes, for the count alone |
| E | D, with [`equals` and `hashCode` by hand](experiments/peer-start/records.patch) | 4,792 | 2.5, 4.5, 3.9, 2.0, 2.3, 2.6, 2.8 | 2.61 | 2 of 5 | No |
| F | D, with codecs that call constructors by [handles of one shape](experiments/peer-start/spreader.patch) | 4,815 | 3.8, 3.4, 3.8, 3.1, 1.8, 2.5, 2.6 | 3.12 | 1 of 5 | No |
| G | D, with Varve's lambdas [made into classes beforehand](experiments/peer-start/Desugar.java) | 4,756 | 3.6, 3.4, 2.9, 3.3, 2.5, 2.1, 2.5 | 2.90 | 4 of 5 | No |

On JDK 21, A to D loaded 5,286, 4,607, 4,603 and 4,526 classes. A took 4.3, 2.8, 2.8, 4.6 and 2.8 s, and B 3.8, 2.6, 2.1, 2.4 and 2.2. C and D showed no gain.

With 15,000 more reads, A took 6.2, 6.9 and 4.9 s in all, D 5.8, 5.9 and 5.1, and G 5.2, 5.7 and 5.9. So no change showed a gain after the first answer.

## Wrong guesses

The compilers' largest packages are `java.lang.invoke` and `jdk.internal.classfile`, which generate classes. The guess was that concatenation, records and pattern switches caused much of that.
But of 867 generated classes, these accounted for about 13, 16 and 25. A peer that reads uses the generated methods of only three records.
Two thirds of the 867 were lambdas, and half of those belonged to libraries and the JDK.

## What is left

These counts come from `-Xlog:class+load+cause` on A, with Logback.

| Cause | Classes | What would remove it |
| --- | --- | --- |
| Making Netty's TLS context | 1,210 | A transport without Netty. It sets up the JDK's own TLS only to ask what that supports (400), and links `malloc` through the foreign function API (270) |
| Netty's loops and channels | 550 | The same |
| Varve's own lambdas, which are spread over all rows | 280 | A step in the build, as in G. Time it on a quiet machine first |
| Reading the credentials | 260 | Parsing certificates only in the TLS library |
| Constructors that derived codecs call by reflection | 90 or more | Codecs that are generated in the build. Another 96 handles' classes were made on virtual threads, where the log does not show the cause |
| One Prometheus histogram, in the client of storage | 60 | Making that client when it is first needed, which would slow the first read after the relays fail |

In one run of D, the compilers were busy for 2.3 s before the first answer, and linking 604 `invokedynamic` sites took 1.1 s. Both are elapsed times, and the process used 2.8 processor seconds.
Small changes will not reach 0.4 s. The next step is a peer whose calls all use the blocking connection, with TLS that does not come through Netty.
