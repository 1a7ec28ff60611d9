# C197: a few searches or replacements in one long text ended a peer

Found by a model that tested queries, and one that read the code.

## How it showed

Four searches at once of a text of four million Chinese characters ran a peer out of memory. So did eight replacements in a note of 4 MB.

## Cause

Each built a list of all the text's words or parts, which no budget counted.

## Fix

Both work as they walk the text, and the tokenizer stops growing a word at 32,768 characters. `split`, the groups of a match, `range` and changes of case reserve their memory first (`Builtin.Arguments.room`).

## Test

Three tests of `CountedWorkTest`.

## Cost

A `split` into very many parts is `too-large` sooner.
