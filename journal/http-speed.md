# What a read over HTTP costs

## The problem

The aim is twice PostgreSQL's whole claims for a CPU-second of client and server. The last comparison had 0.5 to 1.0 times, and
0.2 for a worklist, although an embedded read took 6 µs for a small claim and 45 µs for a large one.

The figures here are from a shared 32-core virtual machine, at a load average of 40 to 110, and are processor time. The same code
varied by half from one minute to the next, so variants were timed in turn. [Performance](figures-0.4.0.md#against-other-databases) has a quiet run.

## Where the time goes

The first surprise was that the old code, run again with priority, already read 12,100 small and 3,900 large claims a CPU-second, against
PostgreSQL's 13,200 and 4,000. The worklist's 2,800 against 26,400 was real.

A [round trip that does nothing](experiments/loopback-floor) costs both ends 19.5 µs, or 21.5 µs with a large reply, on the busy
machine. There PostgreSQL needs 76 µs for a small claim and 38 µs for a worklist. So twice its rate leaves 18 µs for everything
but the kernel, and three times its worklists would take less than the empty round trip. After the changes below:

| µs a read | Client | Peer | Of the peer's: system calls | Pull | JSON | Netty and the request |
| --- | --- | --- | --- | --- | --- | --- |
| Small claim, 1.8 KB | 22 | 38 | 43% | 14% | 7% | 32% |
| Large claim, 22 KB | 73 | 125 | 24% | 33% | 24% | 17% |

That was not the whole story. On an idle machine of the same kind, the empty round trip costs 86 to 95 µs, and about 100 with a large reply. The likely cause is that
waking a halted virtual processor is dear, and a busy machine has few. Both databases pay it, so the lead of 1.4 to 1.7 times that one busy run showed
shrank to nothing in the three quiet ones. The figures published before had probably met the same cost.

## What was tried

| Change | Measured | Kept |
| --- | --- | --- |
| Small queries run on the network thread, and move off it after 8,192 steps | A worklist went from about 350 to 75 µs, both ends together | Yes |
| Reading one byte of each cache line of a family before walking it | A large pull went from 68 to 51 µs, and a small one from 8.8 to 7.5 | Yes |
| One walk for a pattern that lists its attributes, in place of one for each | A large pull went from 132 to 65 µs. The comparison's `[*]` does not gain | Yes |
| A JSON writer of our own | Not timed alone. JSON fell from 22% of a large read to 17%, and Jackson's pool of buffers had been a lock that network threads queued for | Yes |
| A connection remembers its token's hash, reply headers are not validated, and Netty samples no buffers for leaks | Not timed alone. The sampling was 1.5% of a profile | Yes |
| The client parses with fastjson2, not Jackson | 30 to 55 µs for a large claim, against 57 to 78 | Yes |
| [JSON straight from the stored bytes](experiments/direct-json) | A large pull with its JSON went from 82 to 72 µs, and a small one from 10.8 to 10.0 | No |
| A loop without branches for plain strings | 17 to 15 µs for 20 KB | No |
| Transparent huge pages for the peer | No change in three windows, and up to 35 MiB more resident | No |
| Client and peer pinned to the same two cores, so that none is idle | No cheaper | No |

The wrong guess was that the tree between the datoms and the JSON was the cost. Doing without it saves 5% of a whole read,
and needs a second way through `Pull` that aliases and transforms cannot use. The larger cost was waiting for memory: each group's header says where the next
one starts, so a walk takes its cache misses one after another. The profile showed that as time in `readVarLong`.

Two things were reasoned and not built. A cache of encoded replies would win this benchmark, which has no writes beside its reads, but
would seldom hit on one of 500 peers, and hardly ever for a past date. A binary format would save on names, which PostgreSQL sends once a
statement, but programs choose HTTP for JSON.
