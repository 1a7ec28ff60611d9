# Why an import slows, and what was not built for it

## The problem

An import of 5 billion facts took 103 minutes, and [its rate halved](five-billion.md). The aims were 60 minutes, and 1.4 times the rate on 60 million facts.
The plan was to run importing writers on G1, to keep families in slabs, and to evict them to a local file. A profile at full size changed it.

## At full size

These are of `35644b19`, on a writer of 8 cores, before and after its cache filled.

| | At 35 million transactions | At 90 million |
| --- | --- | --- |
| Thousand tx/s | 63 | 44 |
| The serial stage, µs a transaction: elapsed; on a core | 8.2; 5.4 | 15.4; 7.0 |
| Families loaded; keys fetched, a second | 0; 104 | 1,461; 1,128 |
| Cores: idle; marking the old generation | 3.6; 0.22 | 2.5; 0.35 |

**The wrong guess was marking.** It took a third of a core, while others were idle. Loads took about a fifth of the writer, but in parallel.

The serial stage's own time had doubled, and it spent the difference waiting. A full bucket of hints chose its victim by asking, of up to eight, whether their families were kept. Each question missed the processor's caches.
That was 9% of the writer, either in the fork that the serial stage joins or under the lock that it takes. The rule also dropped a closed claim's number, so that an amendment had to fetch the key before the claim.

## Hints that are evicted by their ids (kept)

The oldest family's hint now gives way, and a component's before its owner's. That reads only the bucket. A hint is a guess that its user checks, so no answer depends on this, and the cache's values are kept as before.

| One run each, on a crowded machine | Before | After |
| --- | --- | --- |
| [A put into full hints](experiments/import-rate/Puts.java) of 1 GB, ns | 1,006 | 356 |
| An import at 1/160 of the full size: keys fetched | 26,005 | 1,593 |
| Families loaded | 40,061 | 39,802 |
| The serial stage, s | 119 | 94 |
| Million facts a second, with the next change too | 0.24 | 0.31 |

The small import had 31 million facts, 3,100 open claims and a cache of 40 MB. So few claims spoil many drafts, which makes both rates low.
**The full size has not been run with this change,** so neither 60 minutes nor a steady rate is shown.

## Large flushes are not compressed (kept)

A flush of over a million facts comes of an import or a backlog, and is soon merged. The format already allowed raw columns. Live flushes stay compressed, since they are a small part of the indexer's work, and relays copy them.

| 36 million facts, six crowded cores, three runs in turn | Before | After |
| --- | --- | --- |
| The indexer's processor time, s | 183, 182, 175 | 145, 142, 141 |
| The writer's | 172, 191, 175 | 171, 173, 175 |
| Thousand facts a second | 511, 485, 521 | 554, 560, 551 |
| On a keeper's disk until the merge, MB | 908 | 1,255 |

On 32 idle cores, 72 million facts were saved at 1.53 million a second before, and 1.92 after. That is one run each, and an earlier version had [reached 1.9](serial-stage.md), so **1.4 times is not shown.** There the serial stage is the limit.

The later build also skipped three comparisons of names for each fact, which a profile had put at 3% of the writer. The table shows no gain from that.

## Not built

| | Why not |
| --- | --- |
| G1 while importing | The writer took 0.89 of the indexer's time with it, and 0.97 to 1.02 with ZGC. A JVM cannot change its collector, so `--finish` would have to restart both transactors |
| Generational Shenandoah, with huge pages | 1.18 by the same measure |
| Families in slabs | It could save the third of a core, at the risk of a torn value |
| Evicting families to a local file | It could save most of the loads' fifth, for about 14 GB of disk at full size. That pays once the writer's cores are full, and they were not |

The writer allocates 39 KB for each imported transaction, and its profile is flat. Drafts made straight from a request's bytes are the next large step.
