# C194: forty readers of one large transaction in the log ended a peer

## Found by

A model that tested the cluster under stress.

## How it showed

Forty calls of `/v1/log` for a transaction of 31 MiB ended a peer of the default heap. So did forty for one with 990,000 numbers on `db/tx`.

## Cause

- A peer made eight fetches of the log at once, whatever their size. One fetch holds up to three copies of its transaction.
- Nothing counted a page between its fetch and the end of its reply.
- Each reader decoded its own copy of every value, unless the transaction had over 10,000 facts.
- To find the author, it decoded every fact about the transaction. Under a policy it decoded every fact of all.

## Fix

- `LogFetcher` has a place for each 384 MiB of heap, from one to eight. Readers share a frame of over 1 MiB for as long as any of them holds it.
- A page counts among what reads have fetched until it is encoded, and a long one until it has been sent. So does a frame while a policy is applied to it.
- A transaction of over 1 MiB is decoded as it is iterated. A policy marks the hidden facts in a bit set.

Counting a reply only as it lands was considered and not built. Each connection to a keeper would still hold three copies before it could be refused.

With one place, a stretch of the log that no keeper serves would stop every reader. So one fetch that has taken a second moves to the heap's budget, and frees its place.

## Cost

A peer of the default heap makes one fetch of the log at a time, where it made eight. Speed was not measured.
Of 42 readers of the largest transactions, 2 to 7 were answered and the rest were `overloaded`.

What Java's `log` or a subscription has handed to the application is the application's, and is not counted.

## Tests

`crowd_on_large_transaction.py` ended the peer before the fix, and passes with and without `--facts`. `crowds_on_large_transactions.py` reads different transactions from the tail,
from the sealed log and under a policy. `LogMemoryTest` has the count of an unsent page, and `LogFetcherTest` the places.
