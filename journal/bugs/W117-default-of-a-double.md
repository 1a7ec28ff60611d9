# W117: a pull's default for a double came back as a text

## Found by

A model that tested the clients.

## How it showed

In JSON, the default 0.5 of a float came back as `"0.5"`, beside values that are numbers.

## Cause

JSON's fractions are read as decimals, a decimal is written as a text, and a default was never typed.

## Fix

A decimal that is the default of a float or a double takes that type. Other defaults stay as they were written, as in Datomic.

## Cost

None.

## Tests

`RecordsTest.aFractionThatIsADefaultIsOfItsAttributesKind`.
