# C287: optional filters were refused

Found by a model that tried the fixes of queries. They are further cases of C248, and release 0.5.0 refuses them too.

## How it showed

With the argument `"all"`, `(or-join [?p ?x] [(= ?x "all")] [(contains? ?x ?p)])` was `invalid`. So was a rule with the bodies `[?c :claim/paid] [(= ?x :all)]` and `[?c :claim/days ?x]`.
The test of the kind added switches in a nested `or` or a rule, and `blank?` or `empty?` of a text such as `"14"`.

## Cause

`Switches` knew a switch only as a body of one call, and took `contains?` for a test that cannot fail. `blank?` got its text once it had become a long.

## Fix

A switch is any body that does nothing with the input but test it, up to two rules deep. An input that has been read in another type is not blank.

## What was tried or rejected

A nested switch was first refused for its own constant, since its copy in the other branch made the input look like a stored value. The graph now passes over that copy.

## Test

`OptionalFiltersTest` crosses eleven switches with eleven filters, in an `or` and in a rule. It failed for every filter before.

## Cost

More branches have C248's further step.
