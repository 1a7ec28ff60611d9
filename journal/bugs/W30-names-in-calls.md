# W30: a name lost rows when it met a function

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

A total under a claim that was given as a lookup ref was 50 for 1,050. Without `$`, an ident equalled nothing, and `db/index` changed an answer (the
check names_in_calls).

## Cause

Functions handed a name on as a plain list. Comparisons resolved it in `$` or nowhere, and the hint for a range in the pattern's source.

## Fix

See W4-typed-arguments.md: a name is resolved once, in the source of the pattern that it meets. Functions, comparisons and hints all take that entity.
`identity`, `get-else` and `missing?` give no row for a lookup ref that finds nothing.

## Cost

As for W4.

## Tests

`TypingTest` and `AnySpellingTest`.
