# C88: a backlog of small reads filled an application's heap

## Found by

The project's journal admitted it, and a model that read the read path reproduced it.

## How it showed

100,000 virtual threads each made one small cold read, and the peer's heap of 416 MiB ran out. 10,000 held 56 MB.

## Cause

The first 64 KiB of a read are not counted, and only the HTTP server bounded the number of reads.

## Fix

While 16,384 threads wait in reads on a peer, a new read is `overloaded`. Waits for a newer basis have a limit of their own. Only waits are counted, so a read from the cache writes nothing that is shared.

## Cost

A read that the cache could answer is refused too, behind such a backlog. Speed was not measured.

## Tests

`TimeLimitTest` and `BacklogTest`.
