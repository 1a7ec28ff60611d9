# W44: a record said null or none for values that exist

## Found by

A model that tested the clients.

## How it showed

A payment with none of a record's values was left out of its list, the first of two components on one ref was empty, and after a rename
`query(Claim.class, ...)` with `[*]` gave null (the check records_lose_values).

## Cause

A pull leaves out a nested entity that matches nothing. A pattern keeps one selection for each key. A wildcard gives an attribute's name at the basis,
and the record looked only for its own.

## Fix

Each nested pattern selects something that every entity has. A second component on one attribute gets a key of its own. `Database.query(Class, ...)`
finds names through the schema, and so does a new form of `Records.read`.
A ref to an ident is named by the schema where the pull has no `db/ident`, as in a since view, which a tester saw refused.

## Cost

One more pair in each nested entity. Not measured.

## Tests

`RecordsTest`: `aNestedEntityIsThereThoughItLacksEveryValue`, `twoComponentsReadOneRefInTwoWays` and `aRenamedAttributeIsReadByEitherNameOnAnyDate`.
