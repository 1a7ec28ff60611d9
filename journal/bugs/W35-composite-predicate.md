# W35: a predicate on a composite was not run

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

A period `[2025, 2024]` was saved past its predicate, when the request gave only the two sources.

## Cause

The parser gathered predicates for the attributes that a request names, and a composite is derived later.

## Fix

Predicates are gathered from the net changes, which include whatever is derived.

## Cost

A transaction that is judged in the serial stage looks up the predicates of each attribute that it asserts there. Not measured.

## Tests

`ExtensionTest.aCompositeIsCheckedWhenOnlyItsSourcesAreWritten`. The check `composite_predicate`.
