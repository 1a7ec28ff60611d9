# W365: a limit became a float beside a double

## Found by

A model that tested Datalog, as a lead.

## How it showed

0.1 was compared with a float and a double attribute, and then was not at most the double 0.1.

## Cause

The first want's reading was accepted by the second, though it had another value.

## Fix

Two readings of a number must be equal by value, or the input is refused.

## Cost

Such an input is passed twice.

## Tests

`GivenValuesTest.aLimitIsNotAFloatAndADoubleAtOnce`.
