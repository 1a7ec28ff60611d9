# W91: a tuple of lookup refs was saved as tuples of raw ids

## Found by

A model that tested the core.

## How it showed

A many-valued tuple of refs was given `[[":d/n", 1], [":d/n", 2]]`. It got two tuples, each of the attribute `:d/n` and the entity 1 or 2.

## Cause

A list whose items were all lists was always taken for several tuples.

## Fix

Where every slot is a ref and every item is a list of two that starts with a unique attribute, it is one tuple of lookup refs. A many-valued ref has the same rule.

## Cost

Several tuples that each pair a unique attribute with an entity must now be given one by one, with `db/add`.

## Tests

`TupleTest.aListOfLookupRefsIsOneTupleOfRefs`.
