# L19: `member remove` deleted the last sound copy of a segment

## Found by

A model that tested the operator's tools.

## How it showed

Of two keepers, one had damage that no read had met. The other was removed, deleted its copies and left. Seven of 20 transactions were `corrupt` for good.

## Cause

A keeper called a copy sound until something had met its damage, and others were dropped on that word: by a keeper that hands over, by the indexer when it trims the tail
or deletes merged stretches, and by `member remove` when it strikes off a lost keeper.

## Fix

A new call, `segments.check`, answers as a survey does once the keeper has scrubbed the segment, which also starts its repair.

- A keeper drops a copy only when every owner has just passed that check.
- The indexer trims, or deletes merged stretches, only when two copies of what takes their place have passed it in this term, or the only keeper's. It checks the stretches
  that end in the tail, or that are younger than a dead one, so a new term does not read the whole log.
- A keeper is struck off only when each copy that would be the last has passed it.

## Tried and failed

Giving the call 30 s, for several segments at once. One lost message then held up a keeper's repairs and its drain for that long, and `RandomFaultTest` failed.

## Cost

Each owner reads a segment once more when it is handed over, and each keeper every new stretch. Not measured. The read may come from the page cache.
Keepers of earlier releases lack the call, so hand-overs to them wait for their upgrade, and so does trimming while fewer than two are new.

## Tests

`RepairTest`, `GarbageTest` and `RedundancyCheckTest`. The check `remove_drops_last_good_copy`.
