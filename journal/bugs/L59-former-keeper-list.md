# L59: a former group's list of keepers could pass for the true one

**Found by** seed 13 of `GrowingClusterTest`, once other fixes had moved its timing. A model that fixed storage found the rest of its kind in the simulation, and a model that tested the core showed the loss on real processes.

**How it showed.** Two founders ran from old images, and then met the rest. From then on no keeper seemed to have any segment that the true group had written meanwhile.
Later, with one founder on an image that only clients could reach, a put was acknowledged with a single copy, on that image. `checkCopies`, which lets the log be trimmed, called that copy enough. A reader got `gone` for a segment that two keepers held.
On real processes the sound members trimmed their logs, and about 106 acknowledged transactions were lost when the image's disk was emptied. That happened with 0.5.0 too.

**Cause.** Everybody told lists apart by their version alone, and a former group gives versions of its own. A keeper that hears of a higher version even writes its list forward past it, to mend [a recovery](L23-keeper-list-put-back.md).

| Who | What went wrong | Fix |
| --- | --- | --- |
| A keeper that writes forward, `KeeperAdmin`, and a drained keeper that leaves | It read from the former group, and swapped in the present one | The swap also compares the bytes |
| Any other client that reads a ref and then swaps it, such as a command that revokes a token | The same | `QuorumRefs` refuses a swap if it last read another value under that version. It did so only for one that it had written |
| A client of the present group | It took the list that came with the image's reply | Once the log group has changed, such a list only makes it ask the log |
| A client that had been idle since before the growth | Its list was the image's, so nobody corrected it | Once the group has changed, it asks the log before a put, before `checkCopies`, and before it calls a segment lost |
| A command whose first answer came from the image | It kept that list, since its version was the higher | The log's first answer in a later generation replaces any list |

**Rejected, by reasoning.**

- Never writing forward for a version that was only heard of: an image with 0.5.0 still does, and it would not help the idle client.
- Having storage nodes state a `Footing`: it goes with every reply, so it would also refuse the log's own calls during a change.

**Cost.** In a group that has changed or been recovered, those three steps each take one more call, to any one member, and are `unavailable` if none answers. A client that reaches no member learns no newer list.
It is on the path of a read only when the list has changed or a segment is lost, and not on that of a commit. A keeper that leaves reads the ref once more. No format changes.

**Limits, by reading.** A client of 0.5.0 still takes the image's list. A keeper on an image still answers that a job was deleted if the image's own indexer deleted it, and that read fails with `gone`.

**Tests.** Six of `FormerKeeperTest`, three of `FormerListTest` and `FormerGroupTest.norOneThatHasTheVersionThatItReadFromThem` failed without their fixes. The other two in the first two classes are controls.
With the fix, the case on real processes kept every transaction and `verify` passed, in one run before the last row of the table and one after.
