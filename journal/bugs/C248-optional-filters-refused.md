# C248: optional filters on a day or a year were refused

Found by a model that tried the fixes of queries.

## How it showed

`(or-join [?day ?x] [(clojure.string/blank? ?x)] [(= ?day ?x)])` was `invalid`, for `""` and for a valid date. Release 0.5.0 answered it.

## Cause

It came with W190 and W194. A function of texts got the argument as a date. And only `=` and tests of types counted as testing for an input.

## Fix

A text that meets a date stays a text in functions. `blank?`, `empty?`, `not`, `true?`, `false?` and `contains?` of a constant count as tests.

A branch that only tests an input is a *switch*. `Switches` rewrites "A or B" as "A, or B and not A". That has the same rows, and the usual rule for guards then excuses `[(>= ?day "")]`.
`Checks` passes over an input for which a switch alone holds, so `(or-join [?c ?x] [(= ?x :all)] [?c :claim/days ?x])` is answered too, as the manual said. The last pass leaves out a branch that tests a value for a type which it never has.

## What was tried or rejected

A first version gave an empty answer for `"all"` against `:all`, if that came out of a map. `TypeGraph.isInput` took it for a stored value, since the other branch matched it. It now asks only the rules that can bind it.

Two more were weighed on paper. An ordering could be false for an input that the query tests for, but that guesses where the switch accepts only some rows. Or a failed row could ask the rule again, but each failure costs an exception and 4 KiB.

## Test

`MeantAnswersTest.anInputSwitchesOffAFilter`, and twelve more cases there. Thirteen failed before this second fix.

## Cost

The other branches of such an `or` have one more step in their plans.
