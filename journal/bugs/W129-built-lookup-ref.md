# W129: a lookup ref that a query built named nothing

## Found by

A model that tested the clients.

## How it showed

After `[(vector :claim/number ?number) ?ref]`, `entid`, a pattern and `get-else` gave no row for `?ref`, and `not` kept rows that it should have dropped. So it was with a name from `str`, and with a number from `tx->t`.

## Cause

Only an id or a given value counts as an entity in a row. `EntityJoins` refused stored values and keywords in such a place, and knew no other function's result.

## Fix

`entid` reads any text or list as a name, and refuses one that is none. Anywhere else that an entity belongs, the result of `tuple`, of a function that makes text or of `tx->t` is refused before the run, with the call to use.
Through a rule that holds if each branch makes such a value, or each needs an entity.

At first the check followed no further calls, and refused a given name that was joined with a built one. W132 has both.

## Tried and failed

- Resolving the name in the pattern was weighed and not built. A plan that runs the pattern first binds an id, which the built list then does not equal.
- Refusing as the row arrives would depend on the plan too, and would stop `[?e ?a ?v] [?v ?b]`, which has to pass over texts.
- Refusing a pair in any one branch of a rule, as a keyword is, was built and taken out. It would refuse a rule whose key is an entity in one branch and a tuple in the other.
- The first check assumed its test of a rule that it met again, and kept what rested on a wrong assumption. It also took a negated rule for a maker. A model that tested it had sound queries refused in both ways,
  one of them with no function at all. Now a maker is never assumed nor negated, and the search for a rule that needs an entity is repeated until no assumption fails.

## Cost

`entid` of a stored text or tuple that is no name is now `invalid`, and gave no row before. Speed was not measured.

## Tests

`ComputedValuesTest`: `entidFindsTheEntityOfAComputedName`, `aComputedValueWhereAnEntityBelongsIsAnError` and `oneThatNeedNotBeAnEntityIsNone`.
