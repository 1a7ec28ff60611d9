# W33: a default that was an argument split a total in two

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

With the default `"status/open"`, totals by status had two rows for one status (the check typed_default).

## Cause

`get-else` and `tuple` returned a given value as it was spelled.

## Fix

See W4-typed-arguments.md: a default takes its attribute's type where it fits, and a tuple's slot the type of the slot that it is matched with. A
default that does not fit, such as `:none`, stays as it is. So does one for an attribute that was created after the basis.
A keyword that is no ident at the basis stays a keyword there for good, so that a later rename cannot change a past answer.

## Cost

As for W4.

## Tests

`TypingTest` and `AnySpellingTest`.
