# C441: a call that compares the key store waits while new documents are read

**It is open.**

## Found by

The fixer of [C439](C439-documents-stop-sealing.md), as what that fix leaves.

## How it showed

The first `seal` of a new subject after many unsealed documents takes as long as reading them. So does any call that finds many values or transactions to compare.

## Cause

Nothing records which `bytes` attributes hold sealed values, and the key store has one mark for all.

## Fix

None yet. A mark for each attribute would spare searches, and changes the store's format. To skip an attribute at its first unsealed value would bring back the wrong answer of W375 where an attribute has both kinds. To undo that fix would bring it back everywhere, which is worse than a delay.

## Cost

Each document is read once, unless several processes compare at the same time.

## Tests

`documents_delay_a_new_subject.py`, which is expected to fail.
