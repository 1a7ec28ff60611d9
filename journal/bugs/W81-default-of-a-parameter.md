# W81: the default of `get-else` kept its spelling if the attribute was a parameter

## Found by

A model that tested the core.

## How it showed

Totals by status had two rows for `status/open`, if `get-else` was in a rule of two bodies or was given two attributes (the check
default_of_a_parameter).

## Cause

The default was typed before the run, when its attribute was not known.

## Fix

`get-else` gives its default the type of the attribute that it reads, when it runs (`Defaults`).

## Cost

One comparison for each row. Not measured.

## Tests

`GivenValuesTest.aGivenValueTakesTheTypeThatItMeetsInEachRow`.
