# C115: a list that is passed on to attributes of several types timed out, or was refused

## Found by

A model that tested the partial fix of W93, which caused it.

## How it showed

With 2,000 strings and 100,000 entities, `[(identity ?p) [?k ...]] [?e :n/kw :k1] (or [?e :n/code ?k] [?e :n/kw ?k])` took over 15 s, and 0.07 s before. With `[?e ?a ?k]` it took over 10 s, and 0.17 s before.
Of about 6,150 generated queries, five that had been right were refused, such as a JSON 500 passed on to a decimal and a double.

## Cause

The values took two slow ways that an argument had too. The planner guessed that each value is in a tenth of each attribute with no index, so the `or` looked
dearer than a product with the other pattern. And each row threw and caught an exception for each attribute that its value does not fit.

## Fix

The planner knows that many open values share one pass over an attribute (`Planner.sharing`). A pattern remembers the types that a value does not fit (`Misfits`).
The refusal went with the new fix of W93.

## Cost

Up to 1.3 MB for each pattern, within the query's limit. On a loaded machine, 546 generated queries over 40,000 entities took 44 s in all, against 43 s on 5672bfd0.
Nine passed their limit of 1.5 s, against 16.

## Tests

`GivenValuesTest.aListThatIsPassedOnIsJoinedAndNotMultiplied`; the check `passed_on_list_times_out`.
