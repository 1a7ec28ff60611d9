# Spilling ordered rows early

`early-spill.patch` applies to `e1d63e2`. It shrinks a sorter's buffer to an eighth while its rows arrive in order, so that the
collector has fewer objects to copy. It showed no gain: see [Reports](../../reports.md).
