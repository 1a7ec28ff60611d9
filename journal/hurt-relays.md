# A relay killed, or at half speed

## The problem

When one of three relays is hurt under the full load, the p99 should stay within twice its usual 4.3 ms. [It was 23.6 after a kill, and 28.4 at half speed](a-fault-is-not-overload.md#hurt-relays-and-an-overload-on-32-cores).
**Later runs met the aim after a kill, and missed it at half speed. Nothing was changed for either.**

## What the slow reads wait for

`bin/bench run full --facts 115000000 --workers 256` ran with faults of 10 s, on 32 cores, of which each relay had two. Each second's waits were set beside the relays' threads and the peers' logs. No fault failed a read, and every audit passed.
In the first run the host took 2.4 cores. It took none in the other three, whose warm-up was only 70 s.

**After a kill,** the first second's p99 was 30 to 58 ms, and most others had 4. The peers found the relay silent, not gone, presumably because a process closes its sockets only after it has freed its memory. So that second is the 25 ms in which a silence is judged.
Beyond it, the worst seconds were 9 to 21 ms. Some of them had a survivor's young collection, which takes 120 to 160 ms of one of its two cores. In the first run, the survivors were already 65 to 75% busy.

The guesses were cold code on the way to the second relay, and new connections. Neither showed: the next second's p99 was 4 to 7 ms.

**At half speed,** a relay has one core for work that takes 0.6 to 1.0 of it. In the first run that was full, and a collection began. The p99 was 175 ms for two seconds, and mostly 6 once 10 of its 25 or so peers had moved.
Meanwhile peers left it 40 times as silent, and came straight back, because it answered its pings. A relay reports the better of its last two seconds, and a peer then moves by a chance of a quarter each second. So a queue stands for about 3 s.

In the other runs the core was about three quarters busy. Single seconds had a p99 of 15 to 41 ms, with or without a collection, and few peers moved. That is a want of cores.

## A quicker balancer, not kept

[In this design](experiments/hurt-relays/urgent-balance.patch), a relay reports a queue of 10 ms once it has stood for 50. Its peers then weigh a move every 50 ms, and do not return while it lasts.
The versions ran in turn, and each run halved each relay once.

| A whole claim's p99, ms | The quicker one | As it is | The quicker one |
| --- | --- | --- | --- |
| Before any fault | 9.0 | 4.8 | 5.3 |
| At half speed | 5.8, 6.6, 8.0 | 13.6, 9.7, 15.0 | 6.4, 13.5, 9.3 |
| Peers that moved for room | 1, 0, 2 | 4, 0, 1 | 3, 1, 2 |
| After a kill | 5.5 | 5.7 | 5.2 |

The waits look better, but no more peers moved, so the new rule can hardly be the cause. No queue stood for long in these runs, and that is the case that it is for.
It passed the simulation's tests and 250 seeds. It is worth timing again where half a relay is too little, and on separate machines, whose stalls might make it move peers for nothing.

A lower priority for the collector was not tried again. It [showed no gain before](slowest-requests.md).

## The rest is flat

These are shares of one relay in the first run, with no fault. It allocated about 230 MB/s.

| % | Of its time | Of its garbage |
| --- | --- | --- |
| Sockets, TLS and Netty, on the serving threads | 33 | |
| Queries | 20 | 44 |
| Of that, reading a few values from each listed claim | 5 | 20 |
| Following the feed | 17 | 21 |
| Histories | 5 | 10 |
| Finding and copying claims | 4 | 12 |

A list that did not parse each claim's whole header might save a fiftieth of the time. That was not built, and nor was any way to wake the serving threads less.
