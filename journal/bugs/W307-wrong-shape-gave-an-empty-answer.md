# W307: a value of the wrong shape gave an empty answer

A reviewer reported the kind and held its case back, so the fix is for the whole kind. It is not known which case that was.

## Cause

Several passes each checked some positions, and a value that none of them refused was left as it was, to match nothing.

## Fix

Every argument, constant and cell is an `Input`, with one more for each part that a binding or a function takes out of it. Each clause that it reaches adds a want, and one `Reader` holds every value against them all before the run.
A misfit is passed over only if the query tests for that value, or it is a default.

These were added once the rule was tried:

- A tuple that is longer than its binding, and a tuple of a list that lacks a column.
- One lookup ref for a collection of entities. `[:claim/number 1]` was read as an attribute's entity and entity 1.
- A tuple of fewer than 2 or more than 8 values, also inside a lookup ref.
- An ident in a transaction's place, a text for `true?`, and the groups of a constant pattern against a binding.

## Test

`TypeRulesTest`, under "shapes", and the mistakes that `ReferenceTest` plants.
