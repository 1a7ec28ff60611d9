# S3: a peer that was cut off from storage took a revoked token
Status: open

## Found by

A model that tested the guards.

## How it showed

An unlisted peer lost only its way to storage. 15 s after a revocation the token committed a write and read a newer fact, and it still read after 90 s.

## Cause

The list came only from the log group, and a peer believed its copy for good.

## Fix

After 2 s without the log group, a node also asks the transactors and relays what they know to be revoked. Those are the only other ways to write or to get new facts. After five minutes, or `--token-lease`, a peer accepts no token at all.

Left: this is bounded in time, and not exact. A peer that `revoke` did not wait for, because it is unlisted or did not answer, takes the token for about a second more, and for a few seconds if it is cut off from storage. On any peer, an attempt that had left for the writer before the revocation can still commit. To close that, each offer must carry its token's hash to the writer, and the feed and the relay's news must carry the list's version. Both change protocols.

## Cost

Five minutes after the log group loses its majority, HTTP reads stop. They went on before. The loss of the writer alone stops none. There is one new call between nodes, which older ones refuse with no harm.

## Tests

`AccessWatchTest.aPeerThatIsCutOffFromStorageHearsOfRevocationsWhereItHearsOfFacts`. `aPeerThatIsCutOffKnowsOfARevocationOnceTheListedNodesDo` is expected to fail. The check `cut_off_token`.
