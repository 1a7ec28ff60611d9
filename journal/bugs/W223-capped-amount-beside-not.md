# W223: a not changed a quotient if the argument went through min

Found by a model that tried the fixes of queries.

## How it showed

`[(min ?reserve ?cap) ?due] [(/ ?due 8) ?share]` with 20 gave 2, and 2.5 beside `(not [?c :claim/paid ?cap])`.

## Cause

The fix of W195 kept a number's type only if every stored type that it met was inside a rule. The reserve, with which it is only compared, was not.

## Fix

A type that it is only compared with does not count.

## Test

One case of `MeantAnswersTest`.

## Cost

None.
