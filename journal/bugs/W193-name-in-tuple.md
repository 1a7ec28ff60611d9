# W193: a built or stored name inside a tuple found nothing

Found by a model that tested queries.

## How it showed

`[(keyword "kind" ?name) ?x] [(tuple ?c ?x) ?id] [?r :reserve/id ?id]` was empty. So was such a name in `contains?`, or beside an attribute that was handed to a rule. An ident without its colon, beside its attribute in a list of tuples, was too.

## Cause

A name was looked up only where its whole variable met an entity. A list's values were read leniently beside a variable attribute.

## Fix

A name is looked up before it enters a slot that meets only entities. Beside an attribute that inputs name, the pattern reads it as `NAMING`. `Checks` holds each value of a list against the attribute in its tuple, before any row is read. What is still not converted, the [last pass](../last-pass.md) refuses.

## Test

`MeantAnswersTest`, by eight plans, and `EveryRouteTest`.

## Cost

A list of attributes and values in which some value does not fit is `invalid`, as the same relation in `:in` is.
