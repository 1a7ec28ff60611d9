# C246: sound queries are refused for their types (partly open)

Found by a model that compared the type checker with the release before it.

## How it showed

A query was `invalid` if an input shared a variable with stored values, and later clauses read that variable in several types.

## Cause

Rows hold plain values, so after an `or` nothing tells a given value, which each clause reads in its own type, from a stored one.

## Fix

A query that is refused for this reason is divided at an `or`, a rule or a `get-else` (`Fork`). The same checker types each case, and one sorter takes the rows of all (`Cases`).
An input still meets the types of the other branches, so a given 7 and a stored 7.00 make one group. A case whose types never meet is a mistake, and its message is the query's.

Still refused: an input in a tuple beside stored values, a variable that is shared inside a `not` or a recursive rule, and a query of more than 64 branches.
So is an `or` that must run before the input is known, unless that suits all its branches, and some mixtures of names and entities.

## What was tried or rejected

A case whose types never meet could count as empty. But inside a `not` it would have to hold, and the manual calls such a meeting a mistake.
The first version gave some wrong answers, since the cases ran into [W239](W239-names-lost-in-rules.md). What is left of that still made four of 7,449 answers wrong, so a query that could run into it is not divided. That took back about 170 right ones.
The first version also drew a relayed query's graph anew to find its columns of entities. `EitherPlaceTest` then failed, since that passed a small limit of memory.

## Test

`AnyRouteTest` no longer counts refusals. Its model says which queries are mistakes: those in which, on some way through the branches, a value meets a clause that can never have its type.
Of its 780 queries, 42 are sound and refused. They are listed one by one, and `onlyMistakesAreRefused` is expected to fail. [The comparison](../queries-compared.md) has the counts of a longer run.

`TypeCheckerTest.theCasesOfAQueryMakeOneAnswer` has aggregates, pulls, pages and streams. `GivenValuesTest` has its deleted cases again. Those that joined a stored long or text with a keyword assert the refusal, or have a sound twin.
The one with a tuple is expected to fail. The round trip of a `Given` through a scratch file stays out, since that class is gone.

## Cost

A divided query is typed for each run, runs on one thread, and does not stop early when its page is full. A query that is not divided runs as before.
