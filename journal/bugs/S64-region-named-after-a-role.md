# S64: an adjuster opened a claim to every region

## Found by

A model that reproduced what the journal and the manual admitted.

## How it showed

She set its region to "adjusters". Southern adjusters then read it, and one moved it south.

## Cause

`whereGroup` matched every group of the caller's, and everybody to whom a rule applies is in the rule's own group.

## Fix

`whereGroup` never matches the rule's own group. Leaving out every group that some rule is for was rejected: a rule for `north` would then take northern claims from northern adjusters.

## Cost

A record whose value is the rule's own group is hidden until an admin gives it another.

## Tests

`GuardedWritesTest.aRegionThatIsNamedAfterTheRulesGroupIsNobodys`.
