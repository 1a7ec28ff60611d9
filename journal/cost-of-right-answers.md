# What the new rules cost the main job

The entity type, refusals without words, the limit on growth and the new serial stage all touch paths that the standard load uses. None was meant to change its speed.

0.6.0 (2f0ff918) and e70f856f ran in turn on an idle 32-core machine, each on a store of its own:

```sh
bin/bench run store --facts 115000000 --seed 77
bin/bench run full --facts 115000000 --seed 77 --warmup 130 --ramp 60 --seconds 40
```

| Three runs each, in order | 0.6.0 | e70f856f |
| --- | --- | --- |
| Whole claim, median, ms | 1.30, 0.88, 0.96 | 0.98, 0.90, 0.95 |
| **p99** | **22.5, 9.3, 15.0** | **10.7, 8.1, 13.6** |
| p99.9 | 110, 31, 43 | 31, 20, 43 |
| Own write, p99 | 28.4, 12.0, 21.3 | 14.7, 10.5, 20.2 |
| Datalog, p99 | 26.2, 11.5, 17.3 | 12.7, 9.2, 16.5 |
| History, p99 | 29.8, 11.9, 21.3 | 13.6, 9.8, 18.6 |
| Commit, median | 3.0, 2.5, 2.8 | 3.3, 2.5, 2.8 |
| Commit, p99 | 14.0, 11.7, 70.7 | 19.7, 12.4, 18.1 |
| A peer's µs for a read | 820, 600, 602 | 623, 618, 607 |
| A relay's | 321, 259, 310 | 294, 260, 304 |

The ranges overlap, so this shows neither a gain nor a loss. No change was timed by itself. Every audit passed, and no timed call failed.

- The host withheld 91 s of processor time from the first run of 0.6.0, and under 6 s from each other run. So the first pair is not a fair one.
- In the third run of both versions, a commit's p99.9 was over 150 ms. Each version went on with its own store. The cause was not traced.
