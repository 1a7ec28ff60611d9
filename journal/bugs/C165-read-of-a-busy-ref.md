# C165: a backup failed while writes were being refused

## Cause

A read that found a ref in the middle of a change began a ballot of its own. Each refusal changes the head of the refusals' journal with a higher ballot. So by the time that the
reader had paused, the ballot that it had heard of was old again, and it gave up after four seconds. When it did win, it interrupted the writer.

## Fix

The latest value that a quorum has accepted is no older than any committed before the read began. The reader now asks again until the replies show that this value, or one that follows from it, is committed.
It begins a ballot only for a value that has stayed in doubt for a tick. Every quorum read goes this way, so the catalog's readers gain too. No message changed.

A second kind of read, which returns the accepted value at once, would have done for backups. It would have left the other readers as they were.

## Cost

A read of a ref whose proposer died in mid-change takes at least 50 ms longer, once. A takeover can meet that.

## Tests

`RefsTest.aBusyRefIsReadWithoutABallot`.
