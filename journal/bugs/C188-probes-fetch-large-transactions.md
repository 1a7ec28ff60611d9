# C188: idle peers fetched large transactions again and again, and log members ran out of heap

## Found by

A model that tested the cluster under stress.

## How it showed

Transactions of 31 MiB were sent one at a time, and nobody read. Two of three log members with 1 GB of heap exited.

## Cause

A peer whose position had stood still for 600 ms learnt how far the log had got by reading its next transaction, whatever its size. It asked again every 600 ms, and each question went to every member after 50 ms.
A member bounded its unsent replies only for each connection.

## Fix

- `StoredDatabase.logEnd` reads from beyond the end of the log, which gives a position and no transaction. Members of 0.5.0 answer that too. A peer has one such question in flight.
- `UnsentReplies` gives each node one budget, a quarter of its heap, for unsent replies of 1 MiB or more.

`glance`, which the report proposed, was not used. Its position may include transactions that a later writer replaces, and it has no settled instant.

A reply past the budget becomes `unknown-outcome`, as a lost one does, and not `overloaded`. The call has been made by then, and for a write `overloaded` would mean "not saved".
A paused caller would hold its share for good, so one that has taken over 10 s is cut off when another needs the room.

## Cost

The question always goes to every member, as it already did while the log was idle. Many readers of one large transaction may have to ask more than once.

## Tests

`LagProbeTest`, in which the peer was sent a transaction before the fix, and `UnsentRepliesTest`. The first version of `LagProbeTest` passed without the fix. It failed once it also held the indexers back, so that the transactions stayed in the tail.

## A second fix

The first was not enough. `large_transactions_end_nodes.py` still ended a log member of 1 GB, on busy cores. It pauses the relay, so peers rightly turn to storage and fetch the transactions themselves.

The budget counted a reply only once it was encoded and its connection's thread had come to it. Before that a member made four replies from the log at once, and a keeper more, each in up to six copies.
That is by reading. No heap dump was taken.

- `ReplyRoom` bounds by bytes the replies of 2 MiB or more that a node is making, from the log and from segments. It keeps the room until the reply is encoded. Small reads pass, and a member that is catching up goes first.
- An encoded reply counts as unsent at once.

A member of under 1.5 GB thus makes one of the largest replies at a time. The script then passed twice in two runs, while each idle peer fetched about 600 MiB. `ReplyRoomTest` has the rules.

`crowds_on_large_transactions.py --peers=50` then ran on four cores. At first all callers shared one queue, with a wait of 5 s. In two runs a write got no answer for a minute.
The second kept its logs: no node had exited, peers had left their lagging relay, and the indexers' reads of the log timed out.
Peers' reads of the tail now go last, and the wait is 2 s, so that a reply which is made is still awaited. With both changes one run passed. Its slowest write took 43 s.

Idle peers that had left a relay still fetched every transaction, which is [C304](C304-idle-peers-fetch-every-transaction.md). Reads of segments do not put peers last.
