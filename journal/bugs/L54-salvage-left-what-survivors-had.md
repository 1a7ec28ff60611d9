# L54: `--salvage` left out things that a surviving folder had

**Found by** models that read the fix of [L49](L49-salvage-of-a-damaged-journal.md), and by tests that were then written for their leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two folders each had one bad block in a segment of the log, and the salvage ended before that segment | A copy counted only if it was whole | Each block is taken from any copy that has it |
| A refused key committed | Tables that the list lacked were used only if a listed one was broken | Every whole table counts |
| A revocation was lost | A lagging member's value of a ref was preferred to the last sound one of a damaged member | The higher version counts, unless the log was ever recovered |
| A live database came back importing | Records beyond damage gave their transactions, but not their positions | Their commit marks say whether it was live |

Two leads were no bugs. Journals that are damaged in different places were already combined, and an unreadable sector was already passed over. That now has a test.

**Limit.** A copy whose head is damaged gives no block, since only the head says where they lie. A journal file with over 64 unreadable pages fails the salvage, until it is copied with zeros in their place.

**Cost.** A salvage also reads the tables of refused keys that were about to be deleted.

**Test.** `SalvageTest`. The test of each row failed before the fix.
