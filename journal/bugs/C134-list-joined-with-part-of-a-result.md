# C134: a list of tuples that was joined with a part of a function's result timed out

## Found by

A model that tested the fix of W93, which caused it.

## How it showed

With 20,000 entities and 5,000 tuples, `[?e :n/code ?code] [(clojure.string/split ?code "-") [?key]] [$wanted ?key ?n]` passed its 5 s, and took under 2 s before.
An `or` of calls, and two calls that bind the variable, did the same.

## Cause

Whatever binds a variable of such a list waits for the list, so only a product was left. The exception (`Givers.onlyBinds`) was for one call with a scalar binding.

## Fix

The exception holds for any clause that only computes the variable, in one place: a call with any binding, or a rule of which each body has one such clause.
Of several, one goes first, and the others wait for the list, so two results are still never compared with each other.

## Cost

None known. A rule that also reads the variable, or is recursive, still waits for the list.

## Tests

Five more forms in `GivenValuesTest.aListThatIsPassedOnIsJoinedAndNotMultiplied`. `AnyRouteTest` holds the new forms' answers against its naive reading, by random plans.
