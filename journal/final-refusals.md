# Making a refusal final

[Keeping refusals for good](refusals-for-good.md) has since replaced the stored moments and the dating by connection.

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

## Three gaps, and how they were closed

Release 0.3.0 covered only calls that had ended. Its manual said so, which did not make it safe.

**A call that waits across a failover** went on to a writer that knew nothing of its predecessor's refusals. These were compared by reasoning:

| Option | |
| --- | --- |
| Fail every call that is older than the epoch | Right, but every failover would fail every write in flight |
| Tell the standbys, or the log members' memory | Lost with them, and the members' table would need its own rules for a change of the group |
| A record in the log | A new kind of frame, in the tree for ever |
| **Two refs, written before the refusal is told** | Refs already survive all that the log does. A refusal costs a compare-and-set, which those who wait share, and a takeover reads two refs and sets one |

One ref would be rewritten whole, 200 KB, for each conflict. So one has the newest 128, and the other takes the rest in bulk. A key that the peer made up has no other call, and
is not stored. Clocks are not compared between machines: a successor's moments go on from the last one stored, which only makes old refusals look newer.

An attempt used to be dated by its arrival less its wait, which is too late if it was held up itself. It now has a lower bound too, its ticket less its wait, and commits only if that
is after the refusal.

**A request that reaches its peer late** has the same bytes as one sent anew. Asking for a token from the conflict's reply would tell them apart, and break every program that sends a key
anew. Probing the socket shows only that the client has gone, and only if that news is not held up too. But a request cannot be older than the last reply on its connection, or than the
connection, so the peer dates it by that. A paused process finds connections that the kernel took meanwhile, so one that is accepted just after a silence of over 250 ms is dated
before it. The price is one `unavailable` for a key that is sent anew on a connection that was idle since before its refusal.

**A peer of 0.2** shows nothing that dates an attempt. Answering `unavailable` once does not help, since it may have several on their way. So it cannot repeat the very request that was
refused. It can send a mended one under the same key. The answer to such a repeat is itself recorded as a refusal. At first it was not, and a call through a newer peer
that had begun between the two could still commit.

**A write that needs the admin role** goes in two calls, and only the second has the token. The second used to count as new, since the first had been refused. A peer that heard
of that refusal late could thus commit a key that had been told `conflict` meanwhile. Now `forbidden` is recorded apart and binds no admin, and both calls have the request's age.

What no server can see is a sender that sends again: a proxy that holds a request, and later opens a connection for it, has sent it anew. The writer also remembers only 8,192 refusals,
which fails older calls that can be dated, and says nothing about a 0.2 peer's.

## How it is checked

In the simulation a conflict now settles the calls that ended before it, and a client tempts fate: it makes a swap that is in doubt conflict, and then makes it possible again.
With the plant `forgetting_conflicts` that breaks `REFUSED_MEANS_NOT_SAVED`. In the harness a further peer does the same every 2.5 s, behind a link that it cuts.
