# `varve import` refused a sound EDN list that opened with a comment

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

A file that began `[[;; Åland branch`, or had a long comment there, was refused for an unknown operation.

## Cause

`TransactionFile.atTransaction` had its own pattern for comments, which looked 256 bytes ahead and stopped at the byte 0x85.

## Fix

It passes blanks, comments and discarded forms with `skipBlank`, and then looks at one token.

## Cost

None.

## Tests

`TransactionFileTest.aCommentOfAnyLengthOrScriptMayOpenTheFirstTransaction`.
