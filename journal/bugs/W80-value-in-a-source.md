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
database first. A number that is passed on
is compared by value too (see W97). A cell that is a number must fit.

A column with numbers that is joined with a function's result stays given as well. One call that only binds it may run first, so that the join is
still by hash. A column that is a parameter of its rule has one type, and a column of texts alone does not match a computed decimal.

## Cost

A pattern with such a column runs before the others that share it. Not measured.

## Tests

`GivenValuesTest`, which also asks by random plans.
