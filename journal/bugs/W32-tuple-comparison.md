# W32: a whole number in a decimal slot compared wrongly

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

`["USD", 100]` did not equal the stored `["USD", 100M]` (the check tuple_comparison).

## Cause

A given number was left to be compared by value, which was done only outside tuples.

## Fix

See W4-typed-arguments.md: each slot takes its type before the run. Against a tuple that a function built, `Given.like` compares slot by slot.

## Cost

As for W4.

## Tests

`TypingTest` and `AnySpellingTest`.
