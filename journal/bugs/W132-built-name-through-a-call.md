# W132: a built name that comes out of another call matches nothing in a pattern
Status: open

## Found by

A model that fixed W129.

## How it showed

`[(vector :claim/number 1) ?y] [(identity ?y) ?x] [?x :claim/number ?n]` has an empty answer, and should be refused. By reading, so it is with a name from `first`, `get` or a regular expression,
with a built name in a rule that needs an entity in only some branches, and with a transaction's number from arithmetic in a transaction's place.

## Cause

`EntityJoins` knows only what the call that binds a variable makes. In a row, anything but an id or a given value is no entity.

## Fix

None yet. Call `entid` on such a name, and `t->tx` on such a number.

## Tried and failed

W129 says why neither resolving nor refusing in the row is sound. A check before the run has to know the type of each part of a result, and `TypeGraph` knows only that it is computed.
Adding that was weighed and not built. It would not serve arithmetic, whose result may as well be an id.

## Cost

None.

## Tests

`ComputedValuesTest.aNameThatComesOutOfAnotherCallIsAnErrorToo` is expected to fail.
