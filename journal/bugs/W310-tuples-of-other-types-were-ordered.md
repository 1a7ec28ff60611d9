# W310: an order compared tuples whose slots cannot meet

Found by the random queries of `ReferenceTest`, once in about 60,000. It was in the new checker, and for an `or` in 0.6.0 too.

## How it showed

With `?s` a tuple of an entity and a long, `[?c _ ?v] [(> ?v ?s)]` also gave tuples of keywords and of decimals. So did `min`, `max` and `compare`.

## Cause

An order passes over a mixed variable's other types, but took any two tuples to be of one type. Their slots were then compared in the order of an answer, which has a place for every type.

## Fix

`Ordering.areOrdered`, which every order asks, now asks the same of each slot that both tuples have, at any depth.

## Test

Four cases of `TypeRulesTest`, under "mixed variables", and `ReferenceTest.anOrderPassesOverTuplesOfOtherTypes`.
