# L29: checks of a copy read the page cache

Found by a model that tested storage, on ext4 over a loop device.

**How it showed.** One byte of a sealed stretch was flipped below one keeper's file system. `verify` passed, `can-lose` or `member remove` gave up the only other copy, and once the pages were evicted the log was `corrupt` for good.

**Cause.** The scrub, the check before a trim or a drop, and `verify` all made buffered reads. A new segment is always cached, and the preloader keeps many so.

**Fix.** `Disk.openUncached` reads with `O_DIRECT`. Every check uses it: of segments, the list of deleted jobs, the journal and a backup's folder. Where a file system refuses `O_DIRECT`, the file is evicted first.

**Rejected, by reasoning.**

- Always evicting. The kernel keeps pages that are in use, the scrub would empty the cache that reads depend on, and the cached copy may be the last sound one.
- Reading the journal from the device at each start. A lone member would then lose a transaction that it could still have sealed from memory. Its scrub now writes the cached bytes back instead, and stands aside only if they are damaged too, or do not stay written.

**Tests.** `HiddenDamageTest`, on a simulated disk with damage below its cache, and `LookupFileTest` for the real reads.

**Cost.** Each stretch is read from two devices before a trim, and a member's scrub makes up to 20 small reads a second of its device. Clients' reads are unchanged.
