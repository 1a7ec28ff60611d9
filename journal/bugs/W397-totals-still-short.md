# W397: four totals were still short

## Found by

A model that tested the second fixes of queries.

## How it showed

Equal rates that two bodies gave to one rule counted once. So did a fee that a type's name picked, and a constant for each given entity or each value of a rule.

## Cause

The check listed the ways in which a number comes to be a branch's own or an entity's, and passed any other.

## Fix

Both lists are turned round. [The design](../totals-and-inputs.md#fees-and-rates) has the rule, and the attempts that failed.

## Cost

Some totals with two readings are now refused until `:with` says which is meant.

## Tests

`TotalsTest`, and `totals_still_drop.py`.
