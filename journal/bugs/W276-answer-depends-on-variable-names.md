# W276: renaming a variable changed the answer

Found by a model that tried the fixes of queries.

## How it showed

`[?p _ ?v] [?q _ ?v]` gave an id or the keyword that names it, by the names of `?p` and `?q`. `[(keyword "stage" "new") ?v] [?c _ ?v]` gave both.

## Cause

It came with the second fix of [W239](W239-names-lost-in-rules.md). One clause gave a shared variable its value, and their texts decided which.

## Fix

Each clause finds its own form, and the variable holds the one that prevails: a keyword over an entity over a long, as with plain patterns. The entity prevails if one clause finds only entities and none only keywords.
A clause that only passes such a value on has no say, unless it is the first that can run. So the texts may still decide between two of those, which was not tried.

The first version let a rule respell a decimal, by the plan. A replay beside 6ee13088 showed that. Two of its 955 queries are still newly refused, and had been empty: the default of a `get-else` fails for a row, and a test of its type no longer excuses that.

It costs each such variable three more steps.

## Test

Six cases of `StoredNamesTest.eachHasItsAnswerByAnyPlan`, of which five failed before. Another case ordered such a variable against 0, which now fails for the keyword as with plain patterns. It lost that clause.
