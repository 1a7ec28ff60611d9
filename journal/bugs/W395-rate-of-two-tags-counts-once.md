# W395: a rate that two tags picked counted once

## Found by

A model that tested the fixes of queries.

## How it showed

Reserves times a branch's rate, over three tags, gave 20 for 30.

## Cause

What picks a number was followed only if no fact was behind the value.

## Fix

It is now followed for every fee or rate. [The design](../totals-and-inputs.md#fees-and-rates) has the rule.

## Cost

Such a total sorts its rows, unless the schema proves that nothing repeats.

## Tests

`TotalsTest`, and `rate_of_two_tags_counts_once.py`.
