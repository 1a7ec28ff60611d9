# A record of dates and long lists

`turns.py` applies to 3d000f9b. It records a dated import, and then writes to long lists and deletions of entities with many refs, while transactors are killed or paused.
[The record of that commit](../../record-3d000f9b.md#what-the-load-does-not-reach) has its result.
