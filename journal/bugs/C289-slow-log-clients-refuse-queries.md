# C289: slow clients of the log make a peer refuse queries over large values

This bug is open. The fix of [C194](C194-crowd-on-a-large-transaction.md) caused it.

## Found by

A model that tested that fix.

## How it showed

Eight clients asked for a transaction of four strings of 3 MB, and read at about 100 kB a second. Six got in.
A query over those strings then got 503 in 40 of 40 tries, in each of two runs. It passed before and afterwards, and a pull of one string passed throughout.
On 4aad3429 and on 0.5.0, all 40 passed.

## Cause

This rests on reading. `Api.logPage` counts a long page until it is sent, in the 80 MiB that all fetches share, and unsent pages have no smaller bound.
It also counts the frame once for each client, although they share one copy. So 72 MB are counted for 12 MB.

## Fix

None was tried, for lack of time. A lead is a bound of their own for unsent pages, as `ExportReplies` has. Two of the largest transactions,
which the manual says a peer sends at once, would still take most of the 80 MiB. Counting a shared frame once would not help where clients read different transactions.
The fix of C194 stays, since that bug ended the peer.

## Test

`slow_log_clients_refuse_queries.py` is expected to fail.
