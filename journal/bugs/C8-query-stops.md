# C8: a short regular expression, or layered rules, spun for ever

## Found by

A model that tested queries, pulls and values.

## How it showed

`(?:(?:(?:(?:){9999}){9999}){9999}){9999}` held a core for good, and so did 40 layers of rules with `longsAsStrings` (the check query_stops).

## Cause

A search was bounded by the characters that it read, and that one reads none. `EntityColumns` walked every path through the rules, for each cell.

## Fix

`Regex` puts a look-ahead that always holds into each part that can match nothing. The engine asks the text for its length at each, so that is counted
too. `EntityColumns` asks `TypeGraph`, which visits each place once, within the query's time.

## Tried and failed

An engine of linear time was not tried: it lacks the back-references and look-arounds that the manual allows.

## Cost

Compiled expressions are now cached. Not measured.

## Tests

`RegexTest`, which also compares random expressions with and without the probes, and `QueryCallTest.layeredRulesAreNotWalkedOnceForEachPath`.
