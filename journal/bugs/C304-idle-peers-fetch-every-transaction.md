# C304: idle peers that had left their relay fetch every transaction (open)

## Found by

The model that fixed C188, which left this part.

## How it showed

In `large_transactions_end_nodes.py`, each peer that nobody called fetched about 600 MiB. With 50 such peers, the indexers' reads of the log timed out.

## Cause

Without a relay, a peer could move its position only by following the whole feed. Large transactions make a relay lag, so every peer did that at the worst moment.

## Tried and undone

A peer that had no relay, and had not been read for 30 s, went from root to root. It followed the feed again for a subscriber, for a read of the newest basis or of a viewer's rights, and once roots had left it 7 s behind.
To count it as current, as during an import, would have spared the last case. But its health would then say nothing of what its next reader gets.

`large_transactions_end_nodes.py` passed once with that, on three cores. Each idle peer fetched 27 MiB of its transactions of 1 MiB, but **455 MiB of those of 31 MiB**, which is about all of them.
That roots were then over 7 s late is a guess: it was not traced.

It also showed withheld facts, which is [S91](S91-idle-peer-shows-a-withheld-fact.md), and so it was undone. A sound fix must move a peer's position without the facts, and fetch them when a read needs them.

## The writer's tip, which was not kept

[A patch](../experiments/idle-peers/writers-tip.patch) of about 130 lines has an idle peer ask the writer for its position and last family alone. A read then fetches the facts, as when the relays have just gone.
`itTakesNoFeedWhileNoRootComes` passed with it. But it fixed only half of the bug:

- A change of schema sent the peer back to the feed, so `itKeepsUpWithoutFetchingATransaction` still failed. The writer would have to send the schema's datoms, as a relay's `SchemaLog` does.
- Under a policy, a view with a limit of 1 ms timed out, since it had to open storage to read the policy. It showed nothing that it should not, but failed `IdleRightsTest`. So such a peer went on following the feed.

One of the patch's own tests writes past the simulation's model, and fails for that. It never ran on real processes.
A peer now lets go of the feed 1 s after a relay is back, where it took 30 s. What that saves here was not measured.

## Tests

`IdlePeerTest.itKeepsUpWithoutFetchingATransaction` and `itTakesNoFeedWhileNoRootComes` are expected to fail.
