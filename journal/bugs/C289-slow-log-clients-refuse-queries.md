# C289: slow clients of the log make a peer refuse queries over large values

The fix of [C194](C194-crowd-on-a-large-transaction.md) caused it.

## Found by

A model that tested that fix.

## How it showed

Eight clients asked for a transaction of four strings of 3 MB, and read at about 100 kB a second. Six got in.
A query over those strings then got 503 in 40 of 40 tries, in each of two runs. It passed before and afterwards, and a pull of one string passed throughout.
On 4aad3429 and on 0.5.0, all 40 passed.

## Cause

`Api.logPage` counted a long page until it was sent, in the 80 MiB that all fetches share.

## Fix

Once a page is made, it moves to a bound of its own, also of 80 MiB, within the heap's budget. A frame that clients share still counts once for each, since each also decodes and encodes its values.

## Cost

Reads and unsent pages together may take 80 MiB more from the caches.

## Tests

`LogMemoryTest` fills the bound with six slow clients, and then takes room for a large read. It failed before the fix. Its first version made a query instead, and passed without the fix. `slow_log_clients_refuse_queries.py` passes.
