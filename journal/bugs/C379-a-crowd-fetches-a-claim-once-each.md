# C379: a crowd fetched one large claim once for each reader

## Found by

A model that tested the read path.

## How it showed

When 1,500 clients pulled one claim of 7 MB as of a date, or while the relay paused, the peer received 3 GB and hundreds timed out.

## Cause

A reader joined another's fetch only if it had no date, and only for 100 ms. It never looked at the cache again.

## Fix

A reader that lacks some of a history waits for any fetch of that key, and then starts again with what that brought. Batches that begin with the same key do the same among themselves, so no claim waits for a list.

## Cost

A dated read that meets a fetch of its claim waits for it, and then still asks for its date.

## Tests

`CrowdTest` and `crowd_fetches_a_claim_once_each.py`.
