# Taking over only when it is needed

## The problem

Five takeovers in one set of runs replaced a live writer, and no log said why. An import of 240 million facts on a busy machine had three in 80 s, with no
fault. Each put a cold writer in the place of a warm one. There were three ways in:

- A connection that timed out was taken for one that was refused, which cut the lease to 233 ms. This was confirmed by experiment.
- A lapsed lease was enough, so any stall of 700 ms was a failover.
- A peer's complaint that it cannot reach the writer counted if the *standby* had seen no transaction for 750 ms. A young standby often has not, and a busy
  writer answers peers late. This was found by reading, and then staged in the simulation.

## Options

| | |
| --- | --- |
| A longer lease | Simple, but it would have to be seconds long for an import, and a paused writer must be replaced in two |
| Renewals on a thread and connection of their own | No help when the whole process stalls, and a writer that could commit nothing would keep its lease |
| The standby weighs the evidence (kept) | Storage is unchanged, and the wait follows what a mistake would cost |

[Operations](../docs/internals/transactor.md#takeovers) has the rule. Idleness is now read from storage, and the writer says whether it has requests in hand.

The first rule let a cold standby replace a cold writer after 450 ms. On a starved machine two such transactors then took over from each other while both were reading their files,
and each threw its work away. So a cold standby now waits 4 s for a writer that answers it, or that it has not heard of yet.

## What it costs

A paused or cut-off writer is replaced after about 1.2 s, where it took 0.7. With a cold standby it takes nearly 5 s, which misses the aim of 2 s on purpose: that standby would
refuse most of the load for longer. A killed writer is replaced as before, in 0.4 to 0.6 s.

In the runs of [the warm file](warm-file.md), 13 kills and pauses made 14 takeovers. The extra one came at a load average over 100. A paused writer had been replaced by a cold standby after 1.3 s,
because peers' complaints cut its wait short. That successor then renewed nothing for 3 s while it still answered its standby. The likely cause is that the thread which renews was working off
a queue of refusals, but that was not proved. Both are changed, and have not been run again under load. Nor has an import. `TakeOverTest` stages the ways in.

## The commit's tail

The writer now acknowledges a group before it wakes the feed's followers, and a peer no longer waits for its own copy of the feed before it returns. Encoding a batch once for all
followers was not built: its frames are bytes already, and each connection has to encrypt its own copy.
