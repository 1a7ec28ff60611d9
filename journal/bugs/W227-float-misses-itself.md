# W227: a stored float times 1 did not find that float

Found by a model that tried earlier fixes.

## How it showed

`[(* ?rate 1) ?x] [?c :claim/rate ?x]` was empty for the float 0.1, and its `not` kept the claim.

## Cause

Arithmetic makes the double 0.10000000149011612 of it. `Numbers.exactly` took a float only for its shortest spelling, 0.1.

## Fix

It takes either.

## What was tried or rejected

A Java `Float` 0.1 does not find the double 0.1, and that stays. They are two numbers, and a write of that `Float` to a double attribute stores the longer one. Reading it as 0.1 would miss what the same program wrote.

## Test

Six cases of `MeantAnswersTest`, of which two failed before.

## Cost

None.
