# An export that is signed as complete leaves out what a forged index hides
Status: open

## Found by

A model that tried the faults which the journal and the manual admitted.

## How it showed

A run's file of facts was swapped on every keeper. The export lacked a change, and `check` called it complete. `verify` found the swap.

## Cause

The signer proves each fact that it shows against the log, but only the indexes say which transactions to look at. A run's digest covers all its facts, so no part can be checked alone.

## Fix

None yet. Both checkers now say that the signer's statement rests on its indexes.

A fix needs an index whose parts can be proved: a hash of each block, bound through the manifest to something that the indexer signs when it writes or merges a run. That is a new format of runs,
and older runs must be verified once before they are bound.

## Tried and failed

By reading only:

- Reading the whole log for each export proves it, but takes about an hour at full size. With a bound it would guard only small databases, and an auditor could not tell which.
- Verifying each run once leaves a swap after that unseen, and holds up exports for hours after a large merge.
- A hash in the manifest or the catalog alone stops this swap, but whoever can write the segments can write those.

## Cost

None.

## Tests

The check `export_from_bad_index` fails.
