# W76: a rule's constant, or a map, that served two types lost rows

## Found by

A model that read the limit that the journal of W64 admits.

## How it showed

`[(usual ?v) [(ground ["open" "USD"]) [?v ...]]]` gave rows for a keyword attribute and for a string one, but none when one query used it for both. So
did a number that served a long and a decimal, and `get` or `contains?` on one argument for both.

## Cause

A given value has one type in all of a query. W64 mended comparisons, but whatever a function or a rule passes on keeps that one type, and `get`
looked its key up in it.

## Fix

If a constant in a rule meets several types, each use of the rule gets a copy of it, and the query is typed again (`RuleCopies`). A constant that
fitted one use need not fit the others. `get` and `contains?` also try the keys as they were written, where those meet several types.

One result of a function still has one type, as the manual says, even if two branches of an `or` then match it with different attributes. Past 4,096
copied clauses, uses share a rule as before.

## Cost

Such a query is typed twice, and its uses of one rule no longer share answers. Not measured.

## Tests

`TypingTest.whatIsUsedForTwoTypesServesBoth` and `aRulesConstantTakesTheTypeOfEachUse`.
