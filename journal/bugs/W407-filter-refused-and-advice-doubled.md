# W407: a right total was refused, and the advice doubled it

## Found by

A model that tested the third fixes of totals, imports and SQL.

## How it showed

Reserves times the rate of the claim's currency were refused beside a filter for a payment in that currency. The only advice gave 400 for 300.

## Cause

[W395](W395-rate-of-two-tags-counts-once.md)'s fix took every way from a rate to `:with` for something that it may count for, even if one of them has a single value. The refusal left out its second reading if a rule hid the variable in doubt.

## Fix

The search ends at whatever has one value for what is counted, by attributes or functions. A refusal offers not to count a rule's matches.

## Cost

Planning such a total takes a few more passes over its clauses.

## Tests

`TotalsTest`, and `filter_rule_refused_and_advice_doubles.py`.
