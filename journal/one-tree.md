# Runs tiered by time, or one tree

## The problem

Datomic keeps each index as one persistent tree. An indexing job rewrites the leaves that novelty touches, and peers cache by
segment. Varve writes a new run and merges runs later. That choice was made on a model, which said that a tree would rewrite
19 to 179 times the new facts in each job. A tree has the obvious advantage, though: a claim lies in one place, where runs
scatter it. So the tree was built, and given the same transactions and reads.

## The tree that was built

It is in [experiments/one-tree](experiments/one-tree/). It is meant to be the best tree that this code allows, and is not a copy of Datomic.

- A root, directories of 256 leaves, and leaves in the runs' own block format, sorted and encoded by the same code.
- Retracted facts move to a second tree, as in Datomic, and long values are stored once.
- Two sizes of leaf. *Small* ones are cut exactly as the runs' blocks are, and take 1 to 2 KB stored. *Large* ones are four
  times the full block, and take about 9 KB.
- A job takes 12 s of writes, the most that keeps unindexed facts under a million. Runs are flushed every 3 s.
- Three things favour it. Its jobs take no time, its peers answer from 12 s of novelty, and they never decode a directory.

## Method

The [replay](fetch-storm.md#method) at 3,000 tx/s, on three stores. Each tree is loaded from the store's runs, with full leaves. Three peers read
for three minutes, of which the last is counted, with every answer checked. Caches are scaled to the open claims. Storage is in
memory, so there are no waits here. Each figure is one run, at commit `27e5e28`, when the fan-in was six and peers did not yet read
around. Processor times are of the working threads, on a shared machine. A datom includes a transaction's own facts.

## Writing

| Open claims | 20,000 | 100,000 | 500,000 |
| --- | --- | --- | --- |
| Million datoms at the end | 24 | 50 | 192 |
| **Bytes written a datom** | | | |
| Runs, all their merges included | 45 | 47 | 64 |
| Tree, small leaves | 170 | 292 | 483 |
| Tree, large leaves | 187 | 351 | 741 |
| Small and large leaves, with a job every 3 s | 456, 577 | 526, 803 | 745, 1,663 |
| **Indexer's µs a datom** | | | |
| Runs | 4.1 | 4.8 | 6.2 |
| Tree, small leaves | 15 | 26 | 43 |
| Tree, large leaves | 16 | 30 | 56 |
| **Stored bytes a datom** | | | |
| Runs | 14.0 | 15.1 | 15.2 |
| Tree, small leaves | 12.4 | 13.0 | 13.5 |
| Tree, large leaves | 10.5 | 10.8 | 10.9 |

The runs' 6.2 µs is 4.75 measured, for a flush and two merges, and the second merge's cost again for the third. A store of
5 billion facts adds one more merge, and no more after that, since final runs are left alone.

At the largest size the small-leaved tree writes 36 times what it gains. At 3,000 tx/s that is 38 MB/s, or 115 MB/s in three copies from a
machine that can send 145, and 3.4 cores, in 16,600 new segments a second. Large leaves make 5,000 segments a second and would need 176 MB/s. Runs take 5 MB/s and half a core.

A tree's cost follows how widely the writes are spread, since each one dirties a leaf of its claim and a leaf for each of its attributes
and values. So it grows with the open claims, and with the store wherever keys are random. The full store is 30 times this one, and was not tried.

## Reading

A whole claim, with no Datalog reads beside it. Each cell is for the three stores, smallest first.

| | Rounds | Messages | Block requests | KB | µs |
| --- | --- | --- | --- | --- | --- |
| Runs, family cache | 0.72, 0.79, 1.08 | 1.4, 1.3, 1.7 | 2.4, 2.9, 3.1 | 4.3, 4.4, 4.3 | 290, 320, 270 |
| Small leaves, family cache | 1.32, 1.54, 1.62 | 1.8, 1.9, 2.0 | 1.8, 1.9, 2.1 | 3.6, 3.6, 3.4 | 320, 300, 250 |
| Small leaves, cached by segment alone | 1.09, 1.38, 1.82 | 1.4, 1.7, 2.4 | 1.5, 1.7, 2.4 | 3.2, 3.5, 4.4 | 740, 460, 530 |
| Large leaves, family cache | 0.75, 0.86, 1.02 | 0.8, 1.0, 1.1 | 0.9, 1.0, 1.1 | 7.1, 8.4, 11.7 | 860, 780, 620 |
| Large leaves, cached by segment alone | 0.64, 0.78, 1.07 | 0.7, 0.9, 1.2 | 0.7, 0.9, 1.2 | 6.4, 8.1, 12.9 | 1,560, 1,380, 1,310 |

| Whole-claim reads that need a segment which the newest root rewrote | | | |
| --- | --- | --- | --- |
| Runs, mean over 36 roots | 16% | 15% | 12% |
| A small leaf | 100% | 94% | 76% |
| A large leaf | 100% | 100% | 100% |
| A directory | 100% | 100% | 100% |

Five roots in six rewrite nothing of the runs. At the largest size, 56% of reads touch the newest run, whether it was merged or just flushed.

The tree does read well, and better than was expected.

- **It makes fewer requests.** With the Datalog share, at 100,000 open claims, any read took 6.9 requests and 13 KB of small leaves, against
  19.9 and 30 KB of runs, because a worklist then read many whole claims. In messages it was 3.6 against 3.1, since a family's runs share a node.
- **Large leaves take the fewest messages**, and about as many rounds as runs. They pay with up to three times the bytes and over twice the processor
  time, and they are the worst to write.
- **Small leaves lose a round** to the directory, which every job replaces. Runs need none, because storage finds their blocks by key.

## The choice

Runs stay, for their writing: 7.5 times fewer bytes and 7 times less processor time than the better tree at the largest size, in a gap that
widened at each step. They leave room for the burst to 9,000 tx/s, where the tree's indexer nearly fills its link at 3,000. On reads it is a draw, and runs
take 13% more space.

## Wrong guesses

- The model blamed the tree for a fetch storm after each root. Nearly every read does land on a replaced segment, but under random routing most
  reads miss anyway. Caching by segment alone cost 8% to 18% more messages than a family cache over the same tree at the largest size, and on the two smaller stores it cost fewer.
  That is for 160 reads a second. A peer that read far more often, or was routed to by claim, would have more to lose.
- The tree's first worklist came back empty, and the checker said so. Runs quietly serve an AVET read of a ref that is not indexed from VAET.
