# W277: a given name still equals a stored long (open)

Found by a model that tried the fixes of queries.

## How it showed

With days that are the id of `:stage/new`, `(or [?c :claim/days ?v] [?c :claim/stage ?v]) [(= ?v :stage/new)]` finds that claim. So does `get` of a map with that key.
A given name in a tuple misses the entity that a variable attribute found. Release 0.5.0 does the same.

## Cause

These are further cases of [W263](W263-name-equals-a-long.md). Beside a ref, the name has become an id before any row is read. `get` and the slots of given tuples see no marks.

## Fix

None yet, and none was tried.

## Test

`StoredNamesTest.aGivenNameIsNoLongBesideARef`, which is expected to fail.
