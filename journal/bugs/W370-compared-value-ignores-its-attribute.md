# W370: a compared value was not read by the attribute beside it

## Found by

A model that tested Datalog, as a lead.

## How it showed

In a list of pairs with `[?c ?a ?v] [(>= ?v ?x)]`, a value of the wrong type matched nothing.

## Cause

Only a value that stood in the pattern was paired with its attribute.

## Fix

So is one in a call that takes the pattern's value.

## Cost

None was seen.

## Tests

Cases in `TypeRulesTest`.
