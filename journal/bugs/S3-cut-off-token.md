# S3: a peer that was cut off from storage took a revoked token

## Found by

A model that tested the guards.

## How it showed

An unlisted peer lost only its way to storage. 15 s after a revocation the token committed a write and read a newer fact, and it still read after 90 s.

## Cause

The list came only from the log group, and a peer believed its copy for good.

## Fix

After 2 s without the log group, a node also asks the transactors and relays what they know to be revoked. Those are the only other ways to write or to get new facts. After five minutes, or `--token-lease`, a peer accepts no token at all.

That was bounded in time, and not exact. Three things make it so.

- Each offer carries its token's hash, and the serial stage judges it after the key has been looked up. So a saved write gets its reply, and any other gets `unauthorized`, in place of a verdict too. The writer confirms a new list only once what it had let through has committed.
- `revoke` waits until 3 s after the change, and no node acts on a list that is older than 2 s. A writer with such a list asks the log group first.
- A peer with such a list goes on showing the facts that it had. Before it shows a newer one it asks the log group, the transactors and the relays. That needed no change to the feed.

Two windows remain, each behind two faults. A writer that is frozen between judging a call and appending it, that misses `revoke`, which names it, and that nobody replaces, commits that call when it wakes. And a peer that gets a newer fact and then reaches nobody at all shows it, since it cannot tell that from an outage, in which reads must go on.

## Cost

Five minutes after the log group loses its majority, HTTP reads stop. They went on before. The loss of the writer alone stops none. There is one new call between nodes, which older ones refuse with no harm. `revoke` and `token sync` take 3 s. A write over HTTP is 65 bytes longer between nodes. On a peer that is cut off from storage, a read of new facts waits for a round trip. Speed was not measured.

## Tests

`AccessWatchTest.aPeerThatIsCutOffFromStorageHearsOfRevocationsWhereItHearsOfFacts`. `aPeerThatIsCutOffKnowsOfARevocationBeforeItShowsANewerFact`, which replaces a test that wanted the peer to know unasked. `RevokedTokenTest` and `LateRevocationTest`. The checks `cut_off_token` and `revoked_at_once`.
