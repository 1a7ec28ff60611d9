# C304: idle peers that had left their relay fetched every transaction

## Found by

The model that fixed C188, which left this part.

## How it showed

In `large_transactions_end_nodes.py`, each peer that nobody called fetched about 600 MiB. With 50 such peers, the indexers' reads of the log timed out.

## Cause

Without a relay, a peer could move its position only by following the whole feed. Large transactions make a relay lag, so every peer did that at the worst moment.

## Fix

A peer that has no relay, and has not been read for 30 s, goes from root to root. It follows the feed again in three cases:

- Somebody waits for a position, as a subscriber does.
- A read takes the newest basis, or a viewer's rights. It first waits for the end of the log, for up to half of its limit and at most 2.5 s.
- Roots have left it 7 s behind. It would otherwise fail its health check at 10 s.

To count such a peer as current, as during an import, would have spared the last case. But its health would then say nothing of what its next reader gets.

## Cost

- While a peer has neither relay nor reader, its status and metrics may be 8 s behind, and its next read waits.
- If it cannot catch up in time, that read is at an older basis than it would have been.
- Each read of the newest basis reads two more volatile fields.

## Left

While relays and indexers both lag, idle peers still fetch every transaction, within the bounds of C188. `IdlePeerTest.itTakesNoFeedWhileNoRootComes` is expected to fail.

`large_transactions_end_nodes.py` passed once, on three cores. Each idle peer fetched 27 MiB of its transactions of 1 MiB, but **455 MiB of those of 31 MiB**, which is about all of them.
That roots were then over 7 s late is a guess: it was not traced.

## Tests

`IdlePeerTest.itKeepsUpWithoutFetchingATransaction` failed before the fix. Its other cases passed before and after.
