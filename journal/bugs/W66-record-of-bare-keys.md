# W66: a pull of attributes without a namespace gave a record of nulls

## Found by

A model that tested the fixes of queries.

## How it showed

`[:name :age]` gave `Person[name=null, age=null]`, and a misspelt `:as` gave a null. 27db993 read the first and refused the second.

## Cause

Since the fix of W19, only a `KeyedRow` was read by the components' own names, or refused for a missing one.

## Fix

A map in which no key has a namespace is read by the components' names. A missing one is null, since a pull leaves out what has no value, unless the
map has a key that no component takes: then it is `invalid`.

## Cost

Not measured.

## Tests

`RecordsTest.aPullWithBareKeysIsReadByNameOrRefused`.
