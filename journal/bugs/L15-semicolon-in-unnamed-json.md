# `transact` dropped what followed a `;` in JSON

## Found by

A model that tested the fixes of the commands.

## How it showed

On standard input or in a `.txt` file, one of three transactions was saved, with exit 0. `import` lost an operation within a transaction in the same
way.

## Cause

Text that is no JSON is read as EDN, where `;` starts a comment.

## Fix

`DataFile` refuses text of no named format that is JSON up to a `;` or `#_`.

## Cost

EDN that has only strings and numbers before a comment needs a name that ends with `.edn`.

## Tests

`TransactionFileTest.aWholeFileOfJsonLosesNothingAfterASemicolonEither` and `namesWhatIsWrong`.
