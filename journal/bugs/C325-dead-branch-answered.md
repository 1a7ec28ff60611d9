# C325: a branch that could never hold was not always refused

Found by a model that read `AnyRouteTest`, whose refusals of such queries were pinned only by count.

## How it shows

With `"hail"` for `?x`, a branch that gives `?k` that input and one that gives it a stored decimal may be followed by `[?c :claim/label ?l] [(= ?l ?k)]`. The manual calls that `invalid`, since a decimal is never a text.
Of the test's 382 queries of this kind, 277 are refused. The other 105 have the right rows, which are those of the other branches.

## Cause

The last pass merges what all branches give, and asks whether any of it can meet a clause. Branches are checked singly only if the query has to be divided ([C246](C246-sound-queries-refused.md)).
An input that a branch gives may also be taken for a default, which need not fit.

## What was tried

A search looked for a rule that the manual could state for today's refusals. It took ten features of a query's text, and every union of two conditions on up to three of them.

| Rule for a refusal | Wrong, of 382 |
| --- | --- |
| The manual's: some branch can never hold | 105 |
| A branch of stored values can never hold | 79 |
| Some branch gives stored values | 75 |
| The best union | 62 |

Dividing every query was weighed on paper. It would refuse queries that have right answers today, such as those with a default of `"n/a"`, and would type each anew for every run.

## Test

`AnyRouteTest` requires a refusal of every such query but the 105, which it lists by seed and round. `everyUnsoundQueryIsRefused` is expected to fail.

## How it ended

All of the above describes 0.6.0 and its tests. [An entity is now a type of its own](../entity-type.md). A branch of stored values that cannot meet the other clauses now just gives no rows. It is refused only where 0.6.0 could have matched it: an entity against a keyword, a number or a tuple.

`TypeRulesTest` has the cases, under "mixed variables".
