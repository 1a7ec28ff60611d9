# W7: queries merged URIs that differ in case

## Found by

A model that tested queries, pulls and values.

## How it showed

`or`, rules and `distinct` lost one of two stored URIs that differ in the case of the host, and `not-join` dropped a row (the check similar_uris).

## Cause

`URI.equals` ignores the case of a host and of an escape. Rows, questions to rules and sets were keyed by plain lists of values.

## Fix

`Values.spelling` is the one key for "the same data, spelled alike". `Rows.key`, `Datom.equals`, `Fact.equals` and `ValueSet` use it. The sets of
`distinct`, of EDN and of a record's components are `ValueSet`s.

## Tried and failed

Giving URIs a type of their own in `Values.key`. `ValueHash` encodes that key, so stored hashes of tuples would have changed.

## Cost

A copy of each key in rules. Not measured. No stored hash changes.

## Tests

`SimilarUrisTest` and `ValuesTest.urisThatDifferInCaseAreTwoValues`.
