# W277: a given name still equalled a stored long (open)

Found by a model that tried the fixes of queries.

## How it showed

With days that are the id of `:stage/new`, `(or [?c :claim/days ?v] [?c :claim/stage ?v]) [(= ?v :stage/new)]` found that claim. So did `get` of a map with that key, and a stored decimal did too.
A given name missed the entity that a variable attribute found, in a tuple or as the result of `identity` or `first`. Release 0.5.0 does the same.

## Cause

These are further cases of [W263](W263-name-equals-a-long.md). Beside a ref, the name has become an id before any row is read, and that fix only stopped later lookups.
A built tuple was taken for an input, and no name was looked up between two inputs.

## Fix

None. One was tried and undone.

## What was tried

Commits 8ad6977c and 46705f7f gave W239's marks to every flow in which `=`, `!=`, `contains?` or `get` might hold an input against a stored long, and compared an unmarked long as a bigint.
That passed a generator of 25 ways to test for a name, once four wrong answers of its own were mended. A model that tested it then found three regressions:

- `[?c :p/n ?n] [(tuple ?c ?n) ?k] [(contains? ?x ?k)]` with 1,000 pairs and 5,000 entities ran the peer out of memory. By its plan, a copy of the list became a column of every row.
- An entity that `min` or `max` picked missed its name if it was also pulled, or was picked beside a constant.
- A long that a clause made an entity missed its name inside a tuple.

The first is worse than the bug. The others show that each function that passes an entity on has to mark it, which is no small change.

## Test

`StoredNamesTest.aGivenNameIsNoLongBesideARef` is expected to fail. Two cases of `eachHasItsAnswerByAnyPlan` hold the answers that the attempt changed.
