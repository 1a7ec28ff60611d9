# C66. After `recover` gives up damage in a transaction that is already indexed, nothing can be written
Status: open

**Found by** a model that tested the later fixes of the log. It is another form of L14.

**How it showed.** One byte of a lone member's last indexed transaction was flipped. After `recover` the log ended at 63 and the catalog at 64, and no writer could start. The 34 sound transactions after it were given up too, though the damaged one had a sealed copy.

**Cause.** The tail is trimmed by whole spans, so it begins with sealed transactions. `recover` compares the log's end with running nodes and not with the catalog, and nothing mends the tail from the sealed log.

**Fix.** Not tried.

**Tests.** The check `recover_behind_the_index`, which is expected to fail.
