# An extract that was run again handed out a withheld value

## Found by

A model that tested the clients.

## How it showed

The same `--as-of` after a withholding said "Nothing to add", and printed the folder with the card number.

## Cause

The newest extract was returned whenever its `t` matched.

## Fix

It is refused if a field that it holds, or would hold, has been withheld or released since.

## Not chosen

A second extract at the same `t` could not replace rows, which are ordered by `_t`. Rewriting the first would not reach a warehouse that has loaded it.

## Cost

Such a run needs a new folder or a later moment.

## Tests

`FilteredExtractTest.anExtractIsNotGivenAgainOnceAFactOfItsTimeIsWithheldOrReleased`. Its run before the fix failed early, on a wrong id of its own.
