# C246: sound queries were refused for their types

Found by a model that compared the type checker with the release before it.

## How it showed

A query was `invalid` if an input shared a variable with stored values, and later clauses read that variable in several types.

## Cause

Rows hold plain values, so after an `or` nothing tells a given value, which each clause reads in its own type, from a stored one.

## Fix

A query that is refused for this reason is divided at an `or`, a rule or a `get-else` (`Fork`). The same checker types each case, and one sorter takes the rows of all (`Cases`).
An input still meets the types of the other branches, so a given 7 and a stored 7.00 make one group. A case whose types never meet is a mistake, and its message is the query's.

A slot that is taken out of a built tuple comes straight from where it was put in.

Still refused: an input in a tuple that is matched as a whole in two types, a variable that is shared inside a `not` or a recursive rule, and a query of more than 64 branches.
So is an `or` that must run before the input is known, unless that suits all its branches, and some mixtures of names and entities.

## What was tried or rejected

A case whose types never meet could count as empty. But inside a `not` it would have to hold, and the manual calls such a meeting a mistake.
The first version gave some wrong answers, since the cases ran into [W239](W239-names-lost-in-rules.md). 
The first version also drew a relayed query's graph anew to find its columns of entities. `EitherPlaceTest` then failed, since that passed a small limit of memory.

A later version ran the cases whose types never meet, if the query as a whole passed the last pass. Of 890 sound queries it refused 28, and not 54.
But it also answered about 300 more in which one branch can never match, such as an `or` of stored longs and a default that is joined with doubles. That hides a likely mistake, so it was taken out.

## Test

`AnyRouteTest` draws its plans and its queries from separate streams. Its model sorts the 780 queries by their text:

| Verdict | Queries | Required |
| --- | --- | --- |
| Sound | 317 | The model's rows. The 15 that are refused are listed one by one, and `noSoundQueryIsRefused` is expected to fail |
| A mistake: some clause can meet no value, or some input no clause | 81 | `invalid` |
| Each clause can meet some value, but some way through the branches cannot hold | 382 | `invalid`. The 105 that have the model's rows instead are listed one by one ([C325](C325-dead-branch-answered.md)) |

Two models with no third verdict were tried, and each differed from the checker for 8 to 13% of the queries in each direction.
The checker refuses such a query if it has to divide it, and mostly not otherwise. A branch that contradicts itself is not always noticed.
The verdicts were drawn up beside the checker's outcomes, so they are no independent reading of the manual. The rows are.

`TypeCheckerTest.theCasesOfAQueryMakeOneAnswer` has aggregates, pulls, pages and streams. `GivenValuesTest` has its deleted cases again. Those that joined a stored long or text with a keyword assert the refusal, or have a sound twin.
The one with a tuple is expected to fail. The round trip of a `Given` through a scratch file stays out, since that class is gone.

## Cost

A divided query is typed for each run, runs on one thread, and does not stop early when its page is full. A query that is not divided runs as before.

## How it ended

All of the above describes 0.6.0 and its tests. [An entity is now a type of its own](../entity-type.md). No query is divided. An input that would need two types is always `invalid`, and the remedy is to pass it twice. That refuses more than before, by a rule that the manual states.

`TypeRulesTest` has the cases, under "one type for each input".
