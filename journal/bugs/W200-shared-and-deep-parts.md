# W200: shared and deep components went missing from totals

## Found by

A model that reproduced what the journal and the manual admitted. It is W165, which had been closed by a sentence.

## How it showed

An admin linked a northern expense to a southern claim too. The southern adjuster's total was 100, and the auditor's 5,100. A thread of 250 notes was counted short.

## Cause

The code guessed a part's one owner from its id, and met its limits of 200 levels and 1,000 owners by hiding.

## Fix

Under [the new rule](../rights-one-rule.md) every owner counts. The climb has a visited set, and only a read's memory limits it, by refusing.

## Cost

Each part that is judged costs a read of the refs to it. A shared part now shows to its second owner's readers.

## Tests

`CoveredRecordsTest.aSharedPartIsSeenThroughEachOwner` replaces the test in `PolicyTest` that pinned the bug. `LargeRecordsTest.aPartIsSeenAtAnyDepthAndAmongAnyNumberOfOwners`.
