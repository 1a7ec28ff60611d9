# C287: two optional filters are refused (open)

Found by a model that tried the fixes of queries. They are further cases of C248, and release 0.5.0 refuses them too.

## How it showed

With the argument `"all"`, `(or-join [?p ?x] [(= ?x "all")] [(contains? ?x ?p)])` is `invalid`. So is a rule with the bodies `[?c :claim/paid] [(= ?x :all)]` and `[?c :claim/days ?x]`.

## Cause

The finder read it from the code. `Switches.mayFail` takes `contains?` for a test that cannot fail, even where the input is its collection. `Switches.holdsFor` accepts only a body of one clause.

## Fix

None yet.

## What was tried or rejected

Nothing.

## Test

Two tests of `OptionalFiltersTest`, which are expected to fail.

## Cost

None.
