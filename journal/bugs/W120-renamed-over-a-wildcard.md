# W120: the manual did not say that an `:as` replaces what `*` has for its key

## Found by

A model that tested the fix of W116.

## How it showed

`[* [:claim/number :as :claim/status]]` gives the number under `claim/status`, and not the status. The manual said that two attributes cannot share a key.

## Cause

The sentence that came with W116 claimed too much. A selection is meant to override the wildcard, and a test has long demanded it.

## Fix

Only the manual changed. A refusal would break the programs that use the override, and the caller has named the key and what is to go there.

## Cost

None.

## Tests

`PullTest.aRenamedSelectionTakesTheKeyThatAWildcardGave`, unchanged.
