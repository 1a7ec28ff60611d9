# `varve transact`, run again as it advised, saved twice

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

With the refused second transaction taken out, the first was saved again. After a signal, the key had never been shown.

## Cause

A lone transaction had the key K and the first of several `K/1`. The drawn key was printed only with an error.

## Fix

A drawn key is printed before anything is sent, and is always numbered. For a caller's key, the command first asks which of the two forms is saved.

## Cost

One more line on standard error. With `--key`, one more read.

## Tests

`DirectoryTest.transactSavesNothingTwiceWhenItsFileShrinksOrGrows`; the check `transact_again`.
