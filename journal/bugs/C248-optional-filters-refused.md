# C248: optional filters on a day or a year were refused (partly open)

Found by a model that tried the fixes of queries.

## How it showed

`(or-join [?day ?x] [(clojure.string/blank? ?x)] [(= ?day ?x)])` was `invalid`, for `""` and for a valid date. Release 0.5.0 answered it.

## Cause

It came with W190 and W194. A function of texts got the argument as a date. And only `=` and tests of types counted as testing for an input.

## Fix

A text that meets a date stays a text in functions. `blank?`, `empty?`, `not`, `true?`, `false?` and `contains?` of a constant count as tests.

Still open: `""` is ordered against a day in `[(>= ?day ?x)]`, and fails, unless that branch also has `[(!= ?x "")]`. And a branch that tests the type of a stored value is still held to the types that it has.

## Test

Six cases of `MeantAnswersTest`.

## Cost

None.
