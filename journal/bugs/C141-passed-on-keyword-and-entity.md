# C141: a value that is passed on is refused if it is both a keyword and an entity
Status: fixed

## Found by

A model that read the fix of W93. Another reproduced it.

## How it showed

`[?c :claim/status ?k] [?c :claim/stage ?k]`, with a keyword attribute and a ref, is answered if `?k` is the argument `:stage/new`. It is `invalid` if that value comes from a list of tuples,
a function such as `first`, a default or a rule. The two patterns as branches of an `or` are answered. No wrong answer was seen. The check is in release 0.4.0 too.

## Cause

`EntityJoins` refuses a variable that is a stored keyword in one clause and an entity in another, since that join would silently match nothing. It excuses only arguments, and runs before `TypeGraph` has found what is passed on.

## Fix

Each clause reads the input in its own type, and `EntityJoins` is gone. See [query types](../query-types.md).

## Tried and failed

Both were weighed by reading, and neither was built.

- Excusing each variable that has a giver. A default or a rule may give a stored keyword in one row and the caller's in the next, and the first would silently match nothing.
  Givers also depend on the arguments' values, while the check is remembered for a schema.
- Excusing only lists of tuples, and calls on arguments alone. That leaves rules and defaults refused, and a value nested deeper than `TypeGraph.DEEPEST_PATH` would match nothing where it is refused now.

## Cost

None.

## Tests

`TypeCheckerTest.anInputMayBeAKeywordAndAnEntity` and `GivenValuesTest.aValueThatIsPassedOnMayBeBothAKeywordAndAnEntity`.
