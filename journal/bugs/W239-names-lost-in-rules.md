# W239: a stored name missed its entity

Found by the model that fixed [C246](C246-sound-queries-refused.md), by running `AnyRouteTest`'s generator for 7,500 queries at a time. Release 0.5.0 gives the same wrong answers, in the shapes that were tried on it.

## How it showed

`has` is a rule that takes an attribute, `:claim/status` holds keywords, and `:claim/stage` is a ref.
`[?c :claim/stage ?k] [?d :claim/status ?k]` joins an entity with its name. The same join found nothing, and a `not` of it kept every row, if a side came from `has`,
a variable attribute, `get-some`, or an `or` that also finds other values.

It looked rare: after the first fix, one query in 7,449. A test of the kind itself then failed for 466 of its 1,080 queries, 383 of them with wrong rows, in joins and comparisons as well as in `not`.

## Cause

A row holds an entity as a long. The checker chose from the text whether a variable's longs were entities, but here only the row can tell.

## Fix

The first fix made the checker ask all of a variable's sources. The second lets the row tell. `NameFlows` finds the variables of the typed query in which an entity can still meet a keyword.
Only those hold `Marks`, which tell a named entity from its id. `Marking` has each clause find a value that equals it. That caused W274, W276 and C315.
Functions and the answer get plain values. Three special cases of the first fix are gone, and so is one refusal.

A keyword now also finds a ref through `[?c _ ?k]`, as it does through `[?c :claim/stage ?k]`.

## What was tried or rejected

| Idea | Fault |
| --- | --- |
| No entity matches a keyword | It changes the plain pattern's released answers |
| Take every such long for an entity | 130 days would equal the stage whose id is 130 |
| Divide the query into cases (on paper) | Cases multiply, and it cannot follow calls or most recursion. Reports on changed values would be refused |

The first version with marks had two faults of its own. It named its calls as conversions, whose last result is reused, so answers depended on the plan.
And it let a rule give a variable names that were stored nowhere, which doubled counts. A replay beside the build before showed that, and no test had.

## Test

`StoredNamesTest` crosses nine ways of meeting with seven mixtures of attributes and eight ways of finding them. `TypeCheckerTest` has the first cases.

## Cost

Such a query is rewritten and planned for each run, and each clause of such a variable has up to four more steps. Other queries take one more pass when they are typed. Speed was not measured.
