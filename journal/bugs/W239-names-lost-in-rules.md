# W239: a stored name missed its entity in a rule (partly open)

Found by the model that fixed [C246](C246-sound-queries-refused.md), by running `AnyRouteTest`'s generator for 7,500 queries at a time. Release 0.5.0 gives the same wrong answers, in the shapes that were tried on it.

## How it showed

`has` is a rule that takes an attribute, `:claim/status` holds keywords, and `:claim/stage` is a ref.

| Clauses | Fault |
| --- | --- |
| `[?c :claim/stage ?k] [?c _ ?k] (not (has ?c :claim/stage ?k))` | It kept a claim |
| `(has ?c :claim/status ?k)`, and an `or` of a status and a stage | The stage never matched |
| `[?c :claim/stage ?k]`, and `(not [?c :claim/status ?k])` inside an `or` | It held, though it did not outside the `or` |
| A keyword compared with an `or` of entities and other values | It equalled no entity |
| An `or` of stored texts and keywords, compared with an entity | The text `":stage/old"` counted as a name |
| An input that a branch had matched, then given to `has` | It was not read in that attribute's type |

## Cause

Each is a place where the checker chose how to hold a variable from only some of its sources.

## Fix

It asks all of them (`TypeGraph.givesInput`, `Holdings.findName`, `BodyChecker.passedEntity`). Where no one way serves, it says so, and the query is divided into cases or refused.

Still open: an entity that only a variable attribute or a branch has found matches no keyword that names it, in a data pattern inside a `not`. One that a plain pattern found does. Five of the last 7,500 queries differ from the test's model in this way.

## What was tried or rejected

The model was first changed the other way, so that no entity matches a keyword. Then the plain pattern's released answers were the ones that differed.
For the rest, a rule would have to be told in each row whether its long is an entity. That was not built.

## Test

`TypeCheckerTest.aRuleThatTakesAnAttributeFindsWhatItsPatternDoes`. Six of its nine cases were seen to fail before their fixes. `anEntityThatARuleFoundMatchesItsStoredName` is expected to fail.

## Cost

Some of these queries run once for each branch.
