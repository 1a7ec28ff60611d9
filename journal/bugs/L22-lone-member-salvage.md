# L22. A lone member gave up bytes that it could not read, if other storage nodes were listed

**Found by** a model that read the log.

**How it showed.** In a simulation, a lone member beside a spare cut its journal at a sector that was unreadable for a few seconds. That was the only copy.

**Cause.** It counted the storage nodes in the cluster file, and not the members of its group.

**Fix.** It first reads the group from its journal, changing nothing, and keeps trying if it is alone.

**Cost.** None.

**Tests.** `DiskTest.norDoesALoneMemberBesideOtherStorageNodes`.
