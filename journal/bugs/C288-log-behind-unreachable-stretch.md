# C288: two readers of a stretch that no keeper serves stop a peer's other readers of the log

This bug is open. The fix of [C194](C194-crowd-on-a-large-transaction.md) caused it.

## Found by

A model that tested that fix.

## How it showed

The only keeper was paused, and some clients asked a peer of 416 MB for a sealed transaction again and again. Another asked for the newest one, which the log member had.
Beside one such client, its reads took up to 4 s. Beside two, three or six, 11 of 12 timed out. That was so in two runs of two.
On 4aad3429 all 51 such reads were answered. On 0.5.0 one of four failed beside six clients, and none beside fewer.

## Cause

This rests on reading. `LogFetcher` has one place in a heap under 768 MiB, and only one slow fetch can step aside. A second keeps the place until storage gives up.

## Fix

None was tried, for lack of time. Each further fetch aside would count 96 MiB of the heap, so that would only raise the number of readers that it takes.
A lead is to let the readers of one stretch share a fetch, and to keep a place for the tail. The fix of C194 stays, since that bug ended the peer.

## Test

`log_behind_unreachable_stretch.py` is expected to fail.
