# W138: a stored keyword that reached a ref through a function matched nothing

## Found by

A model that had not written the code.

## How it showed

`[?c :claim/step ?s] [(first ?s) ?k] [?c :claim/stage ?k]`, with a keyword in the tuple and a ref as the stage, had no rows. With `not` it kept them all.

## Cause

The check that refused a stored keyword as an entity did not follow it through such calls, and in a row a keyword was no entity.

## Fix

The pattern gets a variable of its own, which holds the entity that the keyword names. The direct join, which was refused, is answered too. See [query types](../query-types.md).

## Cost

The name is looked up for each row.

## Tests

`TypeCheckerTest.aStoredOrBuiltNameFindsItsEntity`.
