# W137: an argument that met a constant kept its spelling

## Found by

A model that had not written the code.

## How it showed

`[(= ?mode :all)]` found nothing for `":all"` from JSON or the command line. So did an instant under `=`, a keyword in a set or a list of tuples, and a map's key.

## Cause

An argument took its type from attributes and functions, but not from constants, so it stayed a text.

## Fix

A text takes the type of the constant that it meets. See [query types](../query-types.md).

## Cost

That holds in EDN and Java too: the argument `"all"` now equals `:all`, and `"007"` equals 7.

## Tests

`TypeCheckerTest.aTextTakesTheTypeOfTheConstantThatItMeets`.
