# W202: an adjuster made a claim that nurses could not see

## Found by

A model that reproduced what the journal and the manual admitted.

## How it showed

She created a claim as a note of itself, or of another claim. Nurses neither saw its number nor could add a medical note.

## Cause

Only links to existing entities were checked, and a cycle of owners gave no rules at all.

## Fix

A limited writer makes no cycle, and gives no part a region beneath an owner that has one. Under [the new rule](../rights-one-rule.md) a ref to oneself does not count, and the members of a cycle are tops.

## Cost

She can still put `claim/number` on a note with no region. That is a note, and follows its claim.

## Tests

`GuardedWritesTest.noClaimIsMadeAsANoteAndNoNoteStaysBehind`, and `CoveredRecordsTest.aCycleHidesNothingByItself`.
