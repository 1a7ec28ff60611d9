# L30: a founder with an old disk and an old cluster file lost a write

Found by a model that tested storage.

**How it showed.** A group grew from one member to three, and everything was killed. The founder started first, on a disk from before the growth, with the cluster file of that time. It gave t = 3 a second time, and that write vanished when the others started.

**Cause.** The guard of L1 went by the member's own cluster file, which the manual keeps on the same disk. The writer had the current file and did not use it.

**Fix.** `GrowthGuard`: before a client takes an epoch, or reads or sets a ref, it hears from the storage nodes of its own file of which no voter knows. Refs need it as much as the log, since a higher ballot on the old disk would later replace the true catalog. [Former groups](../former-groups.md) has the design and what no rule can do.

**Test.** `FormerGroupTest`, with old files.

**Cost.** One more round trip at a client's first call, only if its file lists added nodes outside the group. There is a new call, `log.outsiders`, and a new ref, `varve/listed-nodes`. Members of 0.5.0 lack the call, and were believed until [L55](L55-a-former-groups-writer-was-believed.md).
