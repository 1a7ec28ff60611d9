# C192: a member whose disk hung ran out of memory

Found by a model that tested combinations of faults.

**How it showed.** With 165 conflicts a second and a frozen disk, a member with 192 MiB lasted under a minute.

**Cause.** Only appends looked at how much was waiting for the disk. Refs, trims, promises, polls and copies from other members queued without limit.

**Fix.** None of them is queued once a sync has outlasted its callers' patience of 4 s. All but polls also respect the window of bytes, which is now at most a sixteenth of the heap.

**Test.** `DiskTest.aMemberWhoseDiskHangsSaysSoAndQueuesNothingMore`.

**Cost.** Nodes with less than 1 GiB of heap have a smaller window.
