# C156. A writer on a slow link kept its lease

**Cause.** Any commit renewed the lease, and a standby did nothing while the lease had a holder.

**Fix.** A writer that is behind its load fails its health and tells the standbys. One takes over if it may do better. [The rule and the options](../slow-writer.md).

**Cost.** Three counters for each request. A load that is too much for both transactors can cost one handover.

**Limit.** Fewer than 16 waiting requests never count as a load, however large they are.

**Tests.** `SlowWriterTest`.
