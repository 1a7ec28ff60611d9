# S67: releasing one withheld value showed the others of its transaction

## Found by

A model that tested rights on a cluster.

## How it showed

Two values of one list were withheld, and an admin released the harmless one. A fifth item was `invalid`, and without it the card number was released too.

## Cause

`db/release` retracted every mark of that field and transaction.

## Fix

It takes the value, and the short form is `invalid` if several are withheld. Naming a value tests a guess at it. So it cannot be tried with `with`, and a wrong one is not refused but changes nothing: a refusal would answer guesses off the record.

## Cost

An admin must know the value, or be given a `withheld` rule, to release one of several.

## Tests

`WithholdingTest.oneOfSeveralValuesIsReleasedAlone`.
