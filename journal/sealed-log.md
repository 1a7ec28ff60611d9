# The sealed log and the catalog

## The problem

Every transaction must stay readable by t for ever, with Merkle proofs, and the log tail must stay
short, so a stretch is sealed every few seconds: 100 million of them in ten years. What lists them is
one ref that 500 peers read every couple of seconds, so it must stay at a few KB. Segment nodes cannot
check epochs, so a paused indexer's late write or delete must be harmless in itself.

Where no figure is given below, the option was reasoned about and not built.

## Listing stretches

| Option | Why not |
| --- | --- |
| Each stretch names the one before | Finding a t walks the chain, and the tiny files stay |
| Fixed pages with names computed from t | A name holds its epoch and job, so that two indexers never write the same one |
| A directory segment, rewritten as pages fill | Collection, backup and verify would all have to read it to learn what is alive |
| **Tiers, by the policy that runs use** | Chosen: one policy and one compactor serve both |

With a fan-in of 16 and a final size of 1 GiB, `TieringModel` gives, for 100 GB of frames:

| Flush | Writes | Open stretches, most | Final stretches |
| --- | --- | --- | --- |
| 4 MB | 3.98 | 31 | 48 |
| 100 kB | 9.53 | 33 | 86 |
| 64 MiB, importing | 2.00 | 15 | 93 |

The list grows by one entry of about 25 bytes for each GiB, however long that takes. A test encodes a
catalog of 45 runs and 126 stretches in under 5,000 bytes. At 50 billion facts it would be about 35 KB,
and peers should then ask whether it has changed before fetching it.

## Hashes for proofs

Storing every node of the tree takes 64 bytes a transaction, more than half of what a compressed
transaction takes. Tiles of upper levels are smaller, but are a second structure that crosses the
borders of stretches.

Instead each block starts with the frontier of everything before it. Any subtree's hash follows from the
block that holds its last leaf: hash forward to that leaf, and fold the peaks that lie inside the subtree.
A proof fetches one block for each hash, all at once, in two rounds (directory, then block). The same
frontiers chain the blocks, so a merge or a verifier checks each block against the next.

One million synthetic transactions of 21 facts, 9.2 bytes a fact before compression; the mean of 50
inclusion proofs, each of about 20 hashes and 40 requests:

| Block | Stored bytes a fact | Fetched for a proof |
| --- | --- | --- |
| 8 KiB | 5.72 | 0.1 MB |
| 32 KiB | 5.45 | 0.4 MB |
| **128 KiB** | **5.02** | **1.4 MB** |
| 512 KiB | 5.04 | 5.6 MB |

Bytes are kept for ever and proofs are rare, so 128 KiB. One thread sealed 51 to 91 MB of frames a second
on a busy shared machine, with no clear effect of the block size. About half of a proof's hashes come
from the same block, which is fetched again for each. An export of many proofs should share them.

## Tombstones as a horizon

A list of dead jobs grows while deletion is held up, and an entry can never safely be dropped, because
a paused indexer may store that job's segments at any later time. So the catalog says: every job before
this one is tombstoned, except these few that are running. A job is dead if it is tombstoned and not
listed. That is a few bytes, only ever grows to cover more, and one step at takeover covers all the
orphans of earlier epochs. Every commit brings it up to date, so collection needs no commit of its own.

## When small stretches may go

The first idea was to publish a merged stretch only once it had all its copies. With one of three
segment nodes down nothing would merge, and the catalog would grow by about 600 KB a day. So a merge is
published on two copies, like a run, and it is deletion that waits: a replaced stretch, like the log
tail, goes only when every stretch up to its end is fully copied. Replaced runs need not wait, since
they can be rebuilt. The catalog forgets dead jobs, so a job's number says which kind it was.

## Going live

A frame does not say whether the database was live, and the indexer sees that only at the ends of
batches. The catalog keeps the first t at which it was seen. A read from the sealed log before that t
says "not live", which may understate and never overstates. That showed up a flaw in `Position.max`,
which chose one position whole: an older live position beat a newer one that was not. It now combines
them field by field.
