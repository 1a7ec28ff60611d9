# W228: a query took a set for a tuple

Found by a model that looked in queries for a mistake of transactions.

## How it showed

`#{51 7}` bound `[?a ?b]` as 7 and 51. `(get #{51 2} 1)` gave 51, and a set that was compared with a tuple found nothing.

## Cause

Bindings, `nth` and `get` took any collection in its sorted order. The last pass did not tell a set from a list.

## Fix

Each is `invalid`. A set of one member still binds a tuple of one, and `first`, `second` and `last` still take a set in its sorted order.

## Test

Twelve cases of `MeantAnswersTest`. Seven gave rows or an empty answer before.

## Cost

None.
