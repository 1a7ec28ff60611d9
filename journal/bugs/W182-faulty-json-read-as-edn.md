# Faulty JSON on standard input was saved as EDN

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

`[["db/retract", ["claim/number", "C-1"], "claim/holds", ]]`, as an empty shell variable leaves it, retracted every hold.

## Cause

`DataFile` tried EDN when JSON failed, and in EDN a comma is a blank.

## Fix

An input has one format before it is parsed, as for `varve import`: that of `--format`, or of its name, or else JSON. An argument has no name, so it is JSON if it has only JSON's tokens and a separator.

## Cost

EDN on standard input, or in a file with another ending, needs `--format edn`.

## Tests

`DataFileTest`.
