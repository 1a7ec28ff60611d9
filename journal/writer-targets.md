# The writer's targets, and what each miss comes of

These were set against 0.6.0, which is `2f0ff918`. Figures are from idle machines of 32 cores, unless a row says otherwise. Each link has the method.

| | Target | 0.6.0 | Now | The measured cause |
| --- | --- | --- | --- | --- |
| Commit, median, ms | 2.2 | 2.4, in the run that its host left alone | **[2.4, 2.4, 2.5](timing-the-short-path.md#denser-layers-beside-060)** | [The sync](commit-tail.md#traced-again), its own and that of the append before. With none it is 1.3. Twice the cores gain nothing |
| Commit, p99 | 7 | 10.4 | **8.6, 9.3, 8.4** | The same, on one disk that all nodes share. In one run it was 7.8, with no sync 5.8, and with more cores too 4.2 |
| Longest stop with no fault, s | 0.1 | 2.5 | 0.06 in 270 s of the full load. **The test of ten minutes has not run** | A cold writer's backlog [lay in its socket](commit-stops.md#the-sockets-backlog-proved-and-ended), which is mended. A new writer still takes up to 0.3 s at first |
| Longest stop beside one request, s | 0.1 | 35 | **[0.37 and 0.41](import-window.md#a-large-deletion),** for a deletion of 300,000 refs, on crowded cores | Its 900,000 links take 0.2 s in the serial stage, and the log 0.08 |
| All roles' processor time at 3,000 tx/s | 0.75 times | 5.90 cores | **[0.91 times](import-window.md#beside-2f0ff918),** in one run | Fixed costs of messages and syncs: in 0.6.0 a transaction cost 1,276 µs at this rate, and 346 at 14,000. One more append in flight [adds a fifth](commit-tail.md#traced-again) to the writer and the members, and there is now only one |
| Highest rate | 1.5 times | 36,000 tx/s | **[1.1 times](import-window.md#beside-2f0ff918),** in one run | The test's one connection: the writer's thread for it took 19 µs of each 25, and the client's 22. Several connections were not timed |
| Import of 60 million facts | 1.4 times | 1.55 to 1.79 million a second | **[Level](import-window.md#beside-2f0ff918)** | The serial stage was busy 92% of the time. It takes 8 µs to append a transaction, and 1 to judge it |
| Import of 5 billion, on separate machines | 60 minutes, ending at 0.8 of the first rate | 103 | **91,** ending at about 0.6 | The same stage, which was 88% busy at 64,000 tx/s. Later [a full cache](import-window.md#why-a-full-cache-costs-more) loads closed claims |
| Writes resume after the writer is killed, s | 0.9 | 0.9 | 0.81, 0.77, 0.55, at 500 tx/s on four crowded cores | Met. 0.6.0 ran in turn, but was already stopping before each kill, so it has no figure from those runs |

So one target is met. The two imports and the deletion wait for the same work, which [a draft could do](import-window.md#the-next-step) before its turn.
