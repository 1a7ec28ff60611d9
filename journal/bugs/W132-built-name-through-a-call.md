# W132: a built name or number can match nothing in a pattern, with no error
Status: open

## Found by

A model that fixed W129.

## How it showed

`[(vector :claim/number 1) ?y] [(identity ?y) ?x] [?x :claim/number ?n]` had an empty answer, and should be refused. So had a name from `first`, `get` or a regular expression.
`[(inc 1) ?t] [_ :claim/number ?n ?t]` still has.

## Cause

`EntityJoins` knew only what the call that binds a variable makes. In a row, anything but an id or a given value is no entity.

## Fix

In part. `BuiltValues` follows a built tuple, text or `tx->t` through `identity`, `first`, `second`, `last`, `nth`, `get`, bindings and the answers of rules, and knows `split` and regular expressions.
It finds only what holds for every row. So it passes over a variable that a list, a call or a rule may also give a value of the caller's, which the first fix of W129 wrongly refused.

Left, where `entid` or `t->tx` is still needed and nothing says so:

- A number from arithmetic in a transaction's place. It may as well be an id, as the one before a fact's transaction is, and only a row can tell.
- A value that is built in only some rows, as by a default or one branch, or that only some branches need as an entity. Refusing those would refuse queries that have right answers.
- A built value that goes into a rule and is passed on there, or that is nested more than three deep.

## Tried and failed

W129 says why neither resolving nor refusing in the row is sound, and why the check of any one branch was taken out.

## Cost

The check goes over a body once more for each variable that is passed on, and for each argument of a rule. A model that tested it found that 22 nested rules of two branches, each passing on all values so far, timed out at 10 s where they had taken 4 to 5. Ten levels showed little difference.

## Tests

In `ComputedValuesTest`, `soIsOneThatComesOutOfAnotherCall` and `anEntityOrAGivenNameMayComeTheSameWay`. `aNumberFromArithmeticIsNoTransactionEither` is expected to fail.
