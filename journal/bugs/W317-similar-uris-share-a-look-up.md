# W317: two URIs that differ in case shared one look-up

## Found by

A model that tested writes.

## How it showed

One transaction gave a free URI to one entity, and a held one that differed only in case to another. It was saved, and a unique value had two holders. `varve verify` passed.

## Cause

The writer keeps a request's answers by their `Scan`, whose bounds were compared with `URI.equals`. That ignores the case of a host and of an escape.

## Fix

`Scan.Bound` compares by `Values.key`, which mends every map that is keyed by a scan. The other maps that are keyed by values were read. One had the same mistake: a query that was given two such lookup refs found one holder for both (`Naming`).
`varve verify` now reads each unique attribute by value, and reports those that two entities hold.

## Cost

One more scan of the unique attributes in `varve verify`.

## Tests

`IdentityTest.aFreeValueDoesNotHideTheHolderOfASimilarOne`, `SimilarUrisTest`, `FillCommandTest.aUniqueValueWithTwoHoldersIsReported`, and `testing/checks/similar_uris_break_uniqueness.py`.
