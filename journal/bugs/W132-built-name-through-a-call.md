# W132: a built name or number can match nothing in a pattern, with no error
Status: fixed

## Found by

A model that fixed W129.

## How it showed

`[(vector :claim/number 1) ?y] [(identity ?y) ?x] [?x :claim/number ?n]` had an empty answer, and should be refused. So had a name from `first`, `get` or a regular expression.
`[(inc 1) ?t] [_ :claim/number ?n ?t]` still has.

## Cause

`EntityJoins` knew only what the call that binds a variable makes. In a row, anything but an id or a given value is no entity.

## Fix

Where a built name reaches an entity's place, the pattern gets a variable of its own, which holds that entity. A t in a transaction's place is `invalid`, and the message names `t->tx`. See [query types](../query-types.md).

## Tried and failed

W129 says why neither resolving nor refusing in the row is sound, and why the check of any one branch was taken out.

The first fix, `BuiltValues`, followed a built value through calls and the answers of rules, and refused the query. It found only what holds for every row. So it missed a number from arithmetic,
a value built in only some branches, and one passed on inside a rule.

That check went over a body once more for each variable that is passed on, and for each argument of a rule. A model that tested it found that 22 nested rules of two branches, each passing on all values so far, timed out at 10 s where they had taken 4 to 5. Ten levels showed little difference.

## Cost

One conversion for each row.

## Tests

`TypeCheckerTest.aStoredOrBuiltNameFindsItsEntity` and `ComputedValuesTest`.
