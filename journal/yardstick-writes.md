# Why the yardstick's writes failed

At [full size](five-billion-and-five-hundred.md#the-yardstick-gave-no-floor), 73% of the yardstick's writes failed and 880 a second were saved. So that run had no floor.

## The cause

A call of the yardstick had a connection to itself, and the writer a thread for each connection. A peer opened up to 32. With two writing drivers that is 64 connections. With 507 it is 16,224, and peers that come up late open them all at once.
The writer then spent its cores on handshakes, and on waking every waiting thread for each group that it saved. A call that timed out closed its connection, so the next one shook hands again. A handshake that timed out left its socket open.

[`Crowd`](experiments/yardstick-writes/Crowd.java) shows it on one machine. It is 507 peers in one process on two cores, with 3,000 writes a second, and they come up 10 s late. The writer and two members of the log had two other cores. The machine was crowded, and each ran once.

| Until second | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before: saved a second | 0 | 66 | 1,217 | 0 | 351 | 1,412 | 800 | 3,114 | 6,728 | 9,159 |
| Failed | 0 | 0 | 0 | 86 | 2 | 2,820 | 6,101 | 511 | 172 | 0 |
| The writer's threads | 1,403 | 3,858 | 5,920 | 6,863 | 9,362 | 11,212 | 13,088 | 15,074 | 16,247 | 17,109 |
| After: saved a second | 795 | 11,229 | 3,000 | 3,000 | 3,000 | 3,000 | 3,000 | 3,000 | 3,000 | 3,000 |

Afterwards none failed, and the writer had 531 threads. It took 33 processor seconds in place of 98.

**This is the likely cause at full size, and not a proven one.** Here the old design began to catch up after 40 s, and there it had not after three minutes. That run's writer was not examined, and the new one has not run on many machines.

## The change

A peer's writes share one connection and are answered in order, as Varve's are. The writer queues them, and no thread waits for one. A write that times out leaves the connection open. `CommitsTest` holds 100 writes on one connection.

Fewer connections for each peer would have been a smaller change. But two writing drivers need about five writes in flight each, and more in a stall, so no one number suits both sizes.

A reply now passes through one more thread in the peer. So the yardstick's commits are not quite those of earlier pages.
A read at 5 billion facts now brings about 6 KB, as Varve's does, in place of 8.2. At 115 million it is unchanged.
