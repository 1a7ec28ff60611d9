# One judge of overload

## The problem

At twice their best rate, young peers answered 70 to 76% of it, and even compiled ones gave under a quarter of their answers within 50 ms (C368). `Overload`, each `Throttle` and `BusySpell` judged by rules of their own.

Every figure here is of one run, with four peers of 256 threads on one core of a machine whose load was 30 to 160. Other work took some of that core, so trust the causes more than the rates.

## What traces of each period showed

| Seen | Cause | Change |
| --- | --- | --- |
| Refusals began 5 to 10 s into a surge | A full pool lets reads begin only as others end. So the rate never passed the peer's record, and the surge was taken for a fault | A surge is now a quarter more reads than usual, counted since the peer last kept up. Making up for a pause adds nothing to that count |
| A peer made 30 calls a period, where it had made 350 with the crowd | The limit fell while fetches were slow, and compilers and neighbours kept them slow | A limit stops falling at four fifths of what the peer answered with the crowd, or half in a surge |
| New peers refused reads in their first 20 s | Youth ended after 4,000 answers, backlog or not | It ends once the peer has also kept up for a second, with timers on time, or after a minute of crowds |
| In the simulation, reads that had queued for 3 s went to storage after 15 ms | Time in the peer's own queue was taken from the relays' share | While the peer queues and its relay answers, a call has at least 1 s there, is not hedged early, and blames no relay |

`Overload` now gives one verdict for each period, which the limits and a busy spell obey. A pull that would need a call is refused in its first frame. One that is cached is looked up twice while the peer refuses.

## Results

`overload_of_young_peers.py`, at twice the best rate, from the fourth second:

| | Before, in two runs on another day | After |
| --- | --- | --- |
| Compiled peers: share of the best rate; within 50 ms | 101 and 94%; 8 and 23% | 111%; 80% |
| Young peers | 76 and 70% | 97%; 69% |

Cached reads are all answered, and an overload brings more of them, which is how the share passes 100%. The changes were not timed apart. **The aim of 99% within 50 ms is missed.**

Six new peers that started at once on one core, at 3,000 reads a second, refused 2% of a period's reads or less for 24 s and then 6 to 8%. Before, it was 15 to 38% from second 18. That run came before youth needed timers on time.
In both, some reads timed out in the first 25 s, and the peers made 1 to 4 requests a second to storage. Whether those were reads or questions to the log was not traced.

## Tried

- **A delay of 3 ms in a surge, with no least share.** In one step, 99% of answers were prompt, but a peer made a tenth of its calls. With the least share, 3 ms was no better than 5, and the noise was larger than the difference.
- **Four fifths in a surge too.** Refusals take up to a fifth of a core themselves, and a peer's share with the crowd is partly luck. So the least shares added up to more than the core, each peer raised its limit, and about half of the answers were late.
- **Counting every period that was not yet late as calm.** The first periods of a surge then raised the usual rate, and hid it.

## What stands in the way

- A pool's idle threads are woken one after another. On a full core its queue can stand while the peer sees only a few quick fetches.
- Peers that share a core begin to refuse at different moments, and the last one's threads take the core from the others.
- A surge's first 2 s are borne, since a burst looks the same.
