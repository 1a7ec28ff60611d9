# W330: a past report changed with a later schema

## Found by

A model that tested Datalog.

## How it showed

A label in a branch merged with a stage that was later renamed to it. A later change of cardinality made `get-else` invalid.

## Cause

Today's names were tried where a misfit was no error, and a later attribute had today's cardinality.

## Fix

Today's names count only where an unknown one is an error. A later attribute counts as single-valued. [The design](../totals-and-inputs.md) has more.

## Cost

A branch's keyword with a namespace is refused if it meets entities and is no ident.

## Tests

`HarmlessChangeTest`.
