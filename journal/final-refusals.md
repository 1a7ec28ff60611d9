# Making a refusal final

## The problem

A write was told `conflict` and was saved all the same. Its first attempt had ended with `unknown-outcome` and was held up in a
partition. Its retry, on another peer, got the conflict. The state changed back, and then the first attempt arrived. This was seen twice
in 2 million recorded calls. Neither checker could see it: the simulation kept a write in doubt for ever once one call had been, and the
harness's numbers never came back.

The writer cannot tell a late attempt from a new one by its key, and a refused key must stay usable.

## Options

Only the last was built.

| Option | |
| --- | --- |
| Use up a refused key | Breaks programs that send it anew, and needs a record in the log for every conflict |
| A deadline in each attempt | Trusts the peers' clocks for a promise |
| Keep refusals in the log or in a ref | A new stored format, or a synced write for each conflict. Attempts would still have to be dated |
| Tickets (kept) | An attempt shows a moment of the writer's own, from the last answer that its peer got. It commits only if that is later than its key's last refusal, in the same epoch |

Tickets need no clock for safety and nothing stored, since none outlasts its epoch. They cost a peer one extra round trip for its
first write, and another if it has been silent through 8,192 refusals.

An attempt that is handed back is sent again if its call is still waiting. That alone would let a call outlive its caller: an HTTP client gives up on a peer that is
cut off, gets its conflict elsewhere, and the first peer then fetches a fresh ticket. So an attempt also says how long its call has waited, and the writer ends a call that
certainly began before the refusal.

Handing back could reorder a chain of writes that name each other's keys, with new ones overtaking those that were returned. A peer therefore sends through one
queue, and on a new epoch puts every unanswered request back in it, oldest first.

## Other refusals

`invalid` and `too-large` from the rules are made final in the same way, since the schema can change. `unavailable` and `overloaded` speak only
of their own call, as before. An import's session counts as one ticket.

## What is left

- A request that has not reached a peer is new when it does, such as one in the socket of a paused peer. Only its client could date it.
- A call that is still waiting goes on to the next writer, which knows nothing of its predecessor's refusals. That call reports what happened.
- A peer of 0.2 shows no ticket.

## How it is checked

In the simulation a conflict now settles the calls that ended before it, and a client tempts fate: it makes a swap that is in doubt conflict, and then makes it possible again.
With the plant `forgetting_conflicts` that breaks `REFUSED_MEANS_NOT_SAVED`. In the harness a further peer does the same every 2.5 s, behind a link that it cuts.
