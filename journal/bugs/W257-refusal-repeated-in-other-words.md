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

If keepers take nothing from before the refusal until its writer is lost, the successor cannot repeat its words.
A long refusal also loses its values if its wait ended before it was stored, and its writer is lost before it is. Either way the request stays refused.

Nothing shows that this has no fix. The secret may not go into the log members' journals, which cannot be erased on time (S37).

The smaller of two other ways was tried, and undone: give no keyed refusal until keepers have its secret and its long reply.

| Change | Result |
| --- | --- |
| `ReplyCipher.seal` stores a period's secret before it uses it | Without keepers, none of 3,000 refusals was given. `RefusalsTest.withoutKeepersItGivesWhatItCanStoreAndThenRecovers` failed, and the manual promises about 2,000 |
| A long refusal waits until it is stored | The 23rd call of `FinalRefusalTest.longRefusalsInTurnEachMeetAShortLimit` was `unknown-outcome`, with no fault at all. That is C314 again |

By reading, the first stops sound writes too. An inquiry waits for every earlier refusal to be stored, and `varve transact --key` begins with one.
So it trades a refusal in other words for an outage.

Left to try: hand the secret to the standby, which keeps it in memory. That does nothing for long replies, for a lone transactor, or if both are lost.

## Cost

A keyed refusal of over 4 KiB waits for a segment, for 2 s at most. That wait caused [C314](C314-long-refusal-misses-a-short-limit.md). Past 2 MB of them a second, they are `overloaded`. They can take 1.2 GB on a keeper.

## Tests

`FinalRefusalTest.aLongRefusalIsRepeatedWholeUntilItIsErased` and `RefusalsTest.aReplyThatWasGivenWithoutKeepersReachesASuccessorOnceTheyAreBack` failed before the fix.
`aFloodOfLongRefusalsHoldsUpNoShortOne` has the limit. `RefusalsTest.soDoesOneWhoseWriterIsLostFirst` is expected to fail.

On real processes, refusals of 6 KB and 800 KB took 0.4 and 0.8 s, and were repeated whole after the writer was killed. That ran once.

## How it ended

Release 0.7.0 stores no words, and every copy gets `refused-before`, from whichever writer. `FinalRefusalTest.aCopyIsToldOnlyThatItWasRefusedAndAHigherAttemptHearsWhy` has it.
The code and the tests that are named above have gone. See [Refusals without their words](../refusals-without-words.md).
