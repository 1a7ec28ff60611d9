# C50: a backlog in many attributes ended both indexers

## Found by

A model that tested the core.

## How it showed

Three million facts in 30,000 attributes ran both indexers out of a heap of 1.4 GB, at every start.

## Cause

Each task of a run took 4.7 KB for each attribute that it met, however few its facts, and up to 256 tasks were held at once.

## Fix

A task lists an attribute's first 128 values, and only then makes the sketches. Its counts join the run's as soon as it ends.

## Cost

Not measured. The estimates of common values can now depend on the order in which tasks end.

## Tests

`CensusTest`.
