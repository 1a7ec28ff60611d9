# W277: a given name still equalled a stored long

Found by a model that tried the fixes of queries.

## How it showed

With days that are the id of `:stage/new`, `(or [?c :claim/days ?v] [?c :claim/stage ?v]) [(= ?v :stage/new)]` found that claim. So did `get` of a map with that key, and a stored decimal did too.
A given name missed the entity that a variable attribute found, in a tuple or as the result of `identity` or `first`. Release 0.5.0 does the same.

## Cause

These are further cases of [W263](W263-name-equals-a-long.md). Beside a ref, the name has become an id before any row is read, and that fix only stopped later lookups.
A built tuple was taken for an input, and no name was looked up between two inputs.

## Fix

Wherever `=`, `!=`, `contains?` or `get` may hold a given name against a stored long, at any depth, the flow has W239's marks (`GivenNames`).
A long that bears none is compared as a bigint, which equals the same given numbers and no name. A name is looked up beside any side that is not wholly given.

A name that a clause which has to hold makes an entity still equals its id. So does a lookup ref beside a ref, and `==` and the orders still take a name for its id.

A name that shares a variable or a built tuple with stored values would be an id with no mark. If it can then meet a stored long, the query is divided, or else refused as in [C246](C246-sound-queries-refused.md).

## What was tried

The first version passed its generator, but 34 further queries showed three new wrong answers: a grounded name beside a variable attribute, the `max` of two entities, and an attribute's name without its colon in a set of tuples. Each is now a test.

The `max` of two entities still missed its name where an `or` gave the same variable stored longs too. It now bears a mark.

## Test

`StoredNamesTest` crosses 25 ways to test for a name with every way to find a value. The first 22 all failed before the fix, and the others were added after it.

## Cost

It is on the path of a read. A query has W239's cost if an input is tested for equality with values that may be stored longs as well as something else.
