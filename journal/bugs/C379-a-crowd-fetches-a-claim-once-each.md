# C379: a crowd fetched one large claim once for each reader

## Found by

A model that tested the read path.

## How it showed

When 1,500 clients pulled one claim of 7 MB as of a date, or while the relay paused, the peer received 3 GB and hundreds timed out.

## Cause

A reader joined another's fetch only if it had no date, and only for 100 ms. It never looked at the cache again.

## Fix

A reader that lacks some of a history waits for a like fetch of that key, and then starts again with what that brought. Equal batches do the same. [C443](C443-a-list-waits-for-another-list.md) and [C444](C444-a-brief-read-loses-its-hedge.md) say which fetches are alike.

## Cost

A dated read that meets a dated fetch of its claim waits for it, and then still asks for its date.

## Tests

`CrowdTest` and `crowd_fetches_a_claim_once_each.py`.
