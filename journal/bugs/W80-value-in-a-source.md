# W80: a value in a list of tuples missed rows that it found as an argument

## Found by

A model that tested the core.

## How it showed

500 in `$rows` was unequal to a reserve of 500.00, a text found a string or a keyword but not both, and a number for a string attribute was no error
(the check value_in_a_source). A rule's `(ground 500)` had the first fault too.

## Cause

A cell was given one type and then counted as stored. Numbers were left untyped for comparisons, which go by value only while one side is given.

## Fix

A column that no one type serves stays given, as an argument does. Every other clause with its variable waits for it, so no plan can bind it from the
database first. A number that stops being given before it is compared, because a function or a rule passes it on, takes the type that it is compared
with. A cell that is a number must fit.

A column that is a parameter of its rule still has one type, and so has a number that is joined with a function's result.

## Cost

A pattern with such a column runs before the others that share it. A number that is passed on comes back in the compared type. Not measured.

## Tests

`GivenValuesTest`, which also asks by random plans.
