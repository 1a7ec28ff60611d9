# S63: an adjuster kept a part of a claim that had moved

## Found by

A model that reproduced what the journal and the manual admitted.

## How it showed

She added a note with a `claim/region` of its own. The claim moved south, and she went on reading and editing the note. The south could neither see it nor delete the claim.

## Cause

A part's own value decided alone, and gains were not checked for new entities.

## Fix

A limited writer cannot give a part a condition's attribute that an entity above it has or had. Under [the new rule](../rights-one-rule.md) an owner that fails the condition hides its parts, so stored ones no longer stay behind.

## Cost

A part whose value disagrees with its owner's is seen by neither side until an admin changes it. [S48](S48-new-owners.md) had rejected that.

## Tests

`GuardedWritesTest.noClaimIsMadeAsANoteAndNoNoteStaysBehind` and `aPartThatAlreadyHasARegionMovesWithItsClaim`. `CoveredRecordsTest.aPartWithARegionOfItsOwnDoesNotStayBehind`.
