# W257: a refusal was repeated in other words

It is what was left of [C186](C186-refusal-expires-early.md).

## Found by

Models that read what the journal admits.

## How it showed

A copy of a request whose refusal had over 4 KiB got no `expected` or `actual`. A copy of one that was refused while keepers were down got `refused-before` from the next writer, even if the keepers had come back first.

## Cause

Only short replies fit in the journal of refusals. The secret that opens them was offered to the keepers once.

## Fix

A reply of up to 16 MiB goes straight to the tables of replies, under a second hash, and expires with them. The journal still has the short form, which 0.5.0 gives. No format changes.
The secret, and long replies, are offered until the keepers take them.

| Not chosen | Why |
| --- | --- |
| Long replies in the journal | It writes 2 MB a second, so each would hold up every other refusal |
| Shorten the first answer too | A program that swaps a long text needs `actual` |
| Judge the copy again as of the refusal | A slow function would run again for each copy |

## What remains

If keepers take nothing from before the refusal until its writer is lost, the successor cannot repeat its words. The request stays refused.

The words can outlive a writer only on keepers or in the log members' journals, and those cannot be erased on time, which was S37. So the only other course is to give no refusal while keepers take nothing.
The manual says that they are given, and `RefusalsTest.withoutKeepersItGivesWhatItCanStoreAndThenRecovers` requires it. Callers would have no verdict in place of a true one.

## Cost

Over HTTP, a keyed refusal of over 4 KiB waits for a segment, for 2 s at most, since they are stored once a second. Past 2 MB of them a second, they are `overloaded`. They can take 1.2 GB on a keeper.

## Tests

`FinalRefusalTest.aLongRefusalIsRepeatedWholeUntilItIsErased` and `RefusalsTest.aReplyThatWasGivenWithoutKeepersReachesASuccessorOnceTheyAreBack` failed before the fix.
`aFloodOfLongRefusalsHoldsUpNoShortOne` has the limit. `RefusalsTest.soDoesOneWhoseWriterIsLostFirst` is expected to fail.

On real processes, refusals of 6 KB and 800 KB took 0.4 and 0.8 s, and were repeated whole after the writer was killed. That ran once.
