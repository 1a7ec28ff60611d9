# L61: a direct read was served from the page cache

Found by a model that mounted a keeper's ext4 with `data=journal`.

**How it showed.** As [L29](L29-checks-read-the-page-cache.md): `verify` passed over a flipped byte, and `can-lose` gave up the only sound copy of the log.

**Cause.** `NativeFile.uncached` took an accepted `O_DIRECT` for a read of the device. In that mode ext4 accepts the flag and reads the cache. So does Btrfs for compressed data.

**Fix.** Each read of a check is measured, by the thread's count of blocks read from devices (`getrusage`). Unless the device supplied it, the file is written back and evicted, and read again.
That one rule also covers the file systems that refuse the flag.

**Two wrong guesses.** Eviction was expected to do on Btrfs. It missed files of 200 bytes, and of 3,000 that compressed well: Btrfs puts those inside its metadata, whose cache no process can pass or evict.
To give each new file a block with `fallocate` was expected to prevent that, and did not, on Linux 7.3. So the manual states this limit. It takes damage to both of Btrfs's own copies of the metadata, as the check made, or a file system that keeps one.

| Option | Why not |
| --- | --- |
| Ask `statx` for `STATX_DIOALIGN` | It is a second promise, and says nothing of single extents. Linux before 6.1 lacks it, so every check there would evict |
| Always evict | The scrub would empty the cache that reads depend on, on every file system. The cache may have the last sound copy of a journal |
| Refuse such file systems | Stored data must still open, and Btrfs is some distributions' default |

**Limits.** Where the file is evicted, a member can no longer mend its journal from memory, and copies from the others. Linux keeps a page that another process has mapped, or is copying at that instant.
ZFS's own cache is not Linux's, and was not tried.

**Test.** `checks_read_the_device.py`, with five sizes of file. CI runs both modes of ext4. XFS, Btrfs and compressed Btrfs passed when run by name, the last two with `max_inline=0`.

A check that flips a byte and then runs `verify` can lose a race. In one run of four, the keeper's log showed that it had met the damage first. It mends such a copy, and `verify` found none.
