# C115: a list that is passed on to attributes of several types times out, or is refused
Status: open

## Found by

A model that tested the partial fix of W93, which caused it.

## How it showed

With 2,000 strings and 100,000 entities, `[(identity ?p) [?k ...]] [?e :n/kw :k1] (or [?e :n/code ?k] [?e :n/kw ?k])` took over 15 s, and 0.07 s before. With `[?e ?a ?k]` it took over 10 s, and 0.17 s before.
Of about 6,150 generated queries, five that had been right are refused, such as a JSON 500 passed on to a decimal and a double, and one fails with "cannot compare".

## Cause

The variable becomes a given value, and takes the slow ways of an argument. A cross product now runs before the `or`, for a reason that was not traced. By reading, `Probe.valueIfItFits` throws and catches for each row and attribute that do not fit.

## Fix

None yet. The fix of W93 is kept, since these queries fail visibly, where such queries could lose rows unseen.

## Tests

The check `passed_on_list_times_out`, which is expected to fail.
