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

That left two windows, each behind two faults. A model that read the fix named them, and both are closed.

- A writer that was frozen between judging a call and appending it, that missed `revoke`, and that nobody replaced, committed that call when it woke. Now `revoke` ends by asking whether a transactor that has confirmed the list is the writer. If none is, it takes the log for a moment, which ends every earlier epoch.
- A peer that got a newer fact and then reached nobody showed it. Any answer satisfied it too, even from a node that was as cut off as itself. Now each transactor, relay and peer knows the last transaction that it held while its list was current. Past that, a peer needs the word of the log group, or of a node that has such a word, and otherwise refuses. An outage brings no new facts, so reads go on in it.

## Cost

Five minutes after the log group loses its majority, HTTP reads stop. They went on before. The loss of the writer alone stops none. There is one new call between nodes, which older ones refuse with no harm. `revoke` and `token sync` take 3 s. A write over HTTP is 65 bytes longer between nodes. On a peer that is cut off from storage, a read of new facts waits for a round trip. Speed was not measured.

Closing the windows added the call `access.vouch`. A peer that got facts while it was cut off from storage, and that reaches nobody who can vouch for them, refuses all reads over HTTP until it does, those of the past too. Older transactors and relays vouch for nothing. `revoke` and `token sync` raise the epoch if no writer has confirmed, and after 5 s they depose one that they cannot reach.

## Tests

`AccessWatchTest.aPeerThatIsCutOffFromStorageHearsOfRevocationsWhereItHearsOfFacts`. `aPeerThatIsCutOffKnowsOfARevocationBeforeItShowsANewerFact`, which replaces a test that wanted the peer to know unasked. `aPeerThatGetsANewerFactAndThenReachesNobodyShowsNothingUntilItDoes` and `aPeerThatReachesNobodyGoesOnShowingAllThatCameBefore`, which replace a test that demanded the second window. `aNodeThatIsCutOffTooVouchesOnlyForWhatItHadBefore`. `DirectoryTest.aWriterThatMissesARevocationCommitsNothingAfterIt`. `RevokedTokenTest` and `LateRevocationTest`. The checks `cut_off_token` and `revoked_at_once`.
