# W263: a given name equalled a stored long

Found by the model that fixed [W239](W239-names-lost-in-rules.md), with a claim whose days were the id of a stage.

## How it showed

`[?c ?a ?v] [(= ?v :stage/new)]` found that claim, though `[?c ?a :stage/new]` did not. So did `contains?`, and an `or` of a long and a keyword. Named entities have small ids, so such longs are common.

## Cause

A comparison looked a name up whenever its other side was a long.

## Fix

It does not if the text shows that the long is no entity, or if the row does, by W239's marks.

A name that meets a ref attribute by its text is still that entity everywhere, and so equals its id.

## Test

Three cases of `StoredNamesTest.eachHasItsAnswerByAnyPlan`. Their shapes were seen to answer wrongly before the fix.

## Cost

That of W239, for a query that tests a variable attribute's value for equality with an argument or a name.
