# The short path of a claim

A whole claim's p99 was 10.4 ms where the yardstick's was 1.9. Half of the slowest reads had waited for a core, and two fifths of the peers' time was their compilers.
A prototype took 0.44 of that time. This entry is about what a peer asks for, keeps and compiles. **Its time in a call and its compiling fell far less than the prototype's did.**

## Method

Three reading peers made 160 reads a second each, with no collector or compiler flags, on five cores of a crowded machine. Each row is one run, so trust the counts and not the times.

```sh
bin/bench run --apart --peers 4 --writers 1 --relays 1 --facts 12000000 --open-claims 30000 --seed 77 \
  --uniform-closed --retell 16 --writes 500 --reads 480 --warmup 100 --ramp 30 --seconds 40
```

Compilations were listed with `-XX:+PrintCompilation -XX:+PrintCompilation2`. The size of their code stands for their cost, since it does not depend on the machine's load.

## What a peer asks

The news used to list the hash of every changed key and the instant of every transaction, so that a cached claim stayed current. That took three rules under one lock, and saved one call in twenty at full size.
It is [kept as a patch](experiments/changed-keys/README.md). Now an entry says how far it is complete, and a request says so too.

Three things would have cost a second call for each read.

| What | Remedy |
| --- | --- |
| A claim's parties | Small ones are always sent whole. For a large one the relay sends no layers, only the stretch in which it has not changed |
| The policy, and entities with idents | They all lie in family 0, so each reply says when that was last written |
| The schema | A reply names its version alone. A peer that lacks it polls before it moves on, so no request says what it has heard |

Rights needed no rule of their own. They read the newest value, which a short entry does not cover.

## Each step

| | Calls a read | KB in | Compilations, quick; optimizing | Optimized code outside the driver, KB | Heap after 140 s, MB | µs in a call |
| --- | --- | --- | --- | --- | --- | --- |
| `35644b19`, two runs | 0.62, 0.63 | 2.8, 3.2 | 4,610; 1,071 | 1,168 | 86 | 238, 242 |
| No hashes, with the new walker and calls, and zstd through JNI | 0.80 | 3.2 | 4,129; 994 | 1,069 | 78 | 261 |
| Each stage one long method, and a small place for first reads | 0.82 | 3.6 | 4,154; 930 | 1,094 | 44 | 252 |
| The socket's call behind a handle | 0.81 | 3.8 | 4,139; 944 | 1,002 | 44 | 256 |

This store is small, so the hashes saved more here than at full size. With 115 million facts on a quiet machine, the second row took 276 µs in a call against 333, and 4.0 KB against 4.2.
Its claim p99 was 8.0, 5.4 and 6.8 ms against 18.2, 14.1 and 13.1.

- **Long methods.** All methods that run once a read reach the compiler's threshold together, and each is compiled with everything below it. The pull's lambda took 55 KB, twice.
  A method of over 325 bytes is never copied. Alone that gained nothing, because `Fetcher.fetch` then swallowed the transport and took 83 KB. With the handle it takes 40 to 50.
- **First reads.** The collector copied 12 MB of new cache at each pause. What comes once now gets 2 MiB, and a party that has not changed keeps its old objects. It copies 5 MB, for a sixth more bytes.
  Pauses were 11 to 42 ms before, and 13 to 34 after. A peer that reads nothing paused for 12 to 15, since all that a start leaves is copied until it is old.
- **A stream on every read.** `DatabaseInfo.forks` filtered the lineage for each check of a number: 2% of a call.

In a claim's call, the walk was 36% of the samples, the transport 31% and unpacking 17%.

## Whose compiling it is

The drivers compiled for 11 to 12.6 s in every row. Over a third of that is in their first 20 s, mostly the JDK's own code for linking lambdas.
In the timed seconds, over half was the driver's own classes, and more was JDK code that they call. The yardstick checks no answer, so it compiles little of that.

A plain application with a like mix, and no checker, compiled for 0.24 s between its reads 16,000 and 22,400. That is 38 µs a read, as in the yardstick. Drivers beside it took 189.
It had compiled for 2.6 s at its first answer and 7.2 s in all, against a target of 3, and had 395 MiB resident. It made no commits. The machine was so crowded that it read storage for a while, so 7.2 errs high.

## The first answer

| | Gain |
| --- | --- |
| `zstd-jni` 1.5.7-9, which binds through JNI, in place of 1.6.0-1, which binds every function through the foreign function API | 90 ms of processor time against 810 |
| The client of storage is made when it is first needed | Not timed alone |
| Both, with the new path, three runs | 2.8, 2.6 and 2.9 processor seconds against 3.0, 3.3 and 3.1, and 4,420 classes against 4,900. The target was 1.6 |

The largest part left is Netty's loading of BoringSSL, about 1 s. [Loading it alone](thin-peer.md#what-was-not-kept) is still unsafe in a process that later serves TLS.

## One busy peer

Without the hashes, each read of the newest basis calls while writes go on. One embedded peer reads ten times as fast as it can call, and its queries always called (C185).

A peer that makes 500 calls a second for things that it has had before, on a database that would fit its cache, now follows the feed for two minutes at a time. Its misses still go to relays,
so it does not depend on storage for them. Following costs every transaction, which is why a large database or a quiet peer never does so.

`RIVALS_JAVA_OPTS="-Dwriting=true -Donly=reads -Dways=java" bin/rivals varve`, in thousands of reads a second on one thread:

| | Small claim, now | As of | Large claim, now | As of | Worklist |
| --- | --- | --- | --- | --- | --- |
| `35644b19` | 70 | 80 | 8.1 | 9.9 | 8.9 |
| The first spell | 11 | 25 | 6.7 | 9.1 | 21 |
| It keeps first reads of a small database, and hands its cache over | 3.5 | 87 | 7.5 | 10.3 | 40 |
| The hand-over is brought up to date in batches | 7.0 | 91 | 9.6 | 11.8 | 52 |
| The same, on a machine with four times its load | 1.5 | 18 | 5.7 | 8.3 | 1.2 |
| First reads are kept up to 98,000 families, not 24,000, which the other peer's writes had passed | 20 | 104 | 9.4 | 13.3 | 55 |

The first column is timed in the seconds in which the spell starts. In the last row its three windows ran from 1.2 to 83, so a peer that turns busy is slower than before for a second or two.
The machine's load differed between the rows, and the last had the least. A read took 11 µs of the client's processor against 14, and a worklist 19 against 95 with the relay's.

Wrong guesses:

- Counting every call started a spell in an overloaded peer, and in any crowd that read one entity. Only repeats count now.
- That was not enough: under `bin/bench run overload tiny`, queries ran in the peers, and prompt answers fell from 3,195 a second to 1,103. A spell now needs a minute in which no call has queued. One run then gave 2,692, with no time-out, and was normal after 5 s. Another, whose relay was short of cores too, had time-outs, which were not traced. One that is under way does not end for overload.
- The loop that moves the position slept for up to 500 ms after a spell began, while replies no longer moved it. A test that demands each write within 50 ms found that.

## Not done

C304 is still open. An idle peer without a relay would need the head from the log group, which knows the position and not when the schema or the policy last changed.
