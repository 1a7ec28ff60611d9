# One bound for large reads, and giant families by slice

## The problem

Six concurrent pulls of `[*]` on a claim with 400,000 components ran a peer out of its 416 MiB heap, and one
alone took 27 s. Reading the code gave four causes. They were not measured apart.

- Each pull could hold 64 MiB, with no sum over pulls. Histories and diffs were bounded only in rows.
- Each member of a giant family was a fetch and a cache entry of its own, and decoded a whole block.
- Every member was first a hole, and the tree was then copied, so it was held twice.
- To learn that a family in novelty was giant, each reader decoded all of it.

## What was built

- **Slices.** A giant family is read and cached 1,024 members at a time. A slice that is giant itself, such as
  the one with the root and its 400,000 refs, falls back to single entities. Novelty links slices where it
  linked members. A fetch also gives up by bytes, so a family of long texts counts as giant.
- **A long list is finished 256 holes at a time**, and finishing copies only what leads to a hole.
- **One thread at a time decodes a long stretch of novelty**, and stops at the limit.
- **`ReadMemory`.** A read counts what it holds, and takes a lock only every 64 KiB.

## The rule for sharing

These were compared by reasoning. Only the last was built.

| Rule | Why not |
| --- | --- |
| A plain sum: whoever crosses the limit fails | Clients that retry refill the memory, so the read that is nearly done is as likely to fail as a new one. Nobody need ever finish |
| Wait for memory | Readers that hold some and wait for more deadlock, unless one has a ticket. A query that pulls would wait for itself |
| **A large read may grow only while the others hold a quarter of the limit or less** | It needs no queue and no state but the sum. Of several that grow in step, the last one left finishes |

The price is that the others are refused and not queued. One pull now takes about a second;
`docs/performance.md` has the run.

## Resident size

The first run of `experiments/read-memory` survived, and peaked at 790 MiB where the limit is 768. The JVM had
sized its compiler and collector threads for 32 cores. With three and four of them it peaked at 728, in a run
that also read half as many claims to fill the caches. About 130 MiB lay outside the JVM's own accounts. The
guess was Netty's pools keeping giant replies, but unpooling those changed the peak only to 725, so that
memory is not explained.

## Still open

- A result stops counting when it is returned, while the server has yet to encode it.
- The histories of one batch of 256 cold families are not counted, and each can reach 8 MiB.
- A giant that is still in novelty counts more than once in a diff, which may be refused until it is indexed.
- `:limit` on an attribute with over a million values still sorts them all, and is refused.
