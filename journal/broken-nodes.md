# Nodes that looked healthy while broken

Three faults of an ordinary machine left a node running, with a healthy `/health`, and useless. The choices were reasoned, and no
alternative was built.

## An unreadable sector in the log

A member mended flipped bytes, but a read that failed made it reopen its journal every second for ever. The simulated disk had no
such fault, so no test knew.

The journal is now read page by page after a failure, and a page that cannot be read counts as zeros. The checksums and the existing
mending do the rest. That alone would have been dangerous in three ways:

| Danger | Guard |
| --- | --- |
| Zeros at the end of the last file look like a torn write, which is cut off without a word. One sector can hold an acknowledged record and the watermark that vouches for it | Unreadable bytes at the end count as damage, so the member needs the others before it votes. If all have it, writes stop |
| A disk that is only away for a moment would be written off | Nothing is given up before the sixth try, or if over 64 pages of a file fail |
| A lone node has nowhere to copy from, and a recovery tool may still read the sector | It gives up nothing, and names the file and the place |

Reads of a running member go through the same pages, without the guards, since they destroy nothing. Otherwise a sector that held only
watermarks, between two sound records, would fail each scrub and be found harmless by each replay, for ever.

## A full disk

A write was refused with "transactor is a standby". A transactor now gives the last reason that it could not write. Tried on a real
8 MB file system, that first said "storage-1: not voting yet": the member had reported its failure, and the tally of votes had dropped it.

A member in this state reopens its journal every second, and looks sound until the first write fails. So it reports the disk's trouble
until a write has succeeded. Each reopening also assumed that some writer held the lease, so some refusals went back to "it is a
standby". A standby now ignores the lease of a member whose disk has failed.

Its `/health` is 503, but keeps the node's figures. As a bare error it would have made `varve member remove` take a full node for a lost
one, and held up every change of a token, which waits for each running node to confirm it.

## A temporary folder mounted noexec

zstd was loaded at the first flush, which then failed for ever while writes went on. It is now loaded at the start. Searching for another
folder was rejected, since a library should not choose where to put executable files. The systemd unit supplies one.
