# An extract with nothing to add dropped a `--decimal`

## Found by

A model that tested the clients, by reading. The fixer reproduced it.

## How it showed

A choice for an attribute that is newer than `--as-of` was accepted by a run that wrote nothing.

## Cause

Only a manifest remembers a choice.

## Fix

That run is refused.

## Cost

None.

## Tests

`IncrementalTest.aChoiceOfPlacesIsRefusedIfNoExtractWouldRememberIt`.
