# W51: `{}` as an argument was refused

## Found by

The project's own journal admitted it, and a model that tested admitted faults reproduced it.

## How it showed

`"args": [{}]` for `[[?k ?v] ...]` was `invalid` (the check misread_arguments).

## Cause

Any map with no key but `asOf`, `since` or `history` was taken for a database, wherever it stood.

## Fix

The query's `:in` decides: a map is a database only where a source belongs.

Two other readings were listed with it, and are unchanged, since the input itself has two meanings and no rule can serve both:

- Under a many-valued ref, `[:db/ident :claim/zip]` is a lookup ref, and could also be two refs. Reading it as two, or refusing it, would break ordinary use that the
  manual allows. Two refs can be written as two maps with `db/id`.
- On a command line, `90210` could be a number or a text. It is read as JSON, as `--help` says, and quotes make it a text.

## Cost

A query with such an argument is read once more. Not measured.

## Tests

`QueryCallTest.aMapIsADatabaseOnlyWhereASourceBelongs`, and `EmptyAnswersTest.twoRefsThatLookLikeALookupRefCanBeWrittenAsMaps`.
