# A function's reads

The read set has since been replaced by [noted answers](turns-from-memory.md).

## The problem

Functions run in [a second JVM](bugs/C93-greedy-function.md), and nearly every read was a round trip. Each call also ran again in the serial stage, unless no transaction had come between.

## What was built

- **A read set.** The writer notes each read and its answer. In the serial stage it makes those reads again, in its own process. Functions are pure, so if the answers are the same, so is the result.
  A read that failed, over 64 KiB of reads, or a sender under a policy means a second run, as before.
- **Reading ahead.** An answer that lists entities is remembered. A read of one of them asks for the next 16, and then 256. Names are looked up once in a call.

Two options were passed over by reading. Keeping results by request would give two transactions the same random id. Watching the families that were read, as drafts do, would run a function again for any change to its claim, and cannot cover scans.

## Measured

[`stalls.py functions`](experiments/serial-stage/stalls.py) imports 1,000 calls that each add up 200 payments, and look up the attribute's name each time. One run each, on five cores:

| | Seconds |
| --- | --- |
| `8a3900f3` | 152 |
| `48d812ae` | Given up after 170, set-up included |
| Both changes | 2.9 |

The two were not timed apart. Nor was 0.4.0, which ran functions in the node: it took 2 ms a call for [a similar function](bugs/C147-import-of-costly-transactions.md) on other cores.
This load suits both changes. Look-ups of unrelated values still take a trip each, and calls that change what the next one reads still run twice.
