# C349: a scan under a policy with a condition was 40 to 75 times slower

## Found by

A model that tried SQL under a policy.

## How it showed

A million amounts took a second with no viewer. An adjuster got 110,000 of her 250,000 in 25 s, and her sum timed out.

## Cause

For each amount the rights fetched the refs to its payment, the payment's family and the refs to its claim, and solved a general graph of owners.

## Fix

A long scan by entity [reads the refs and the conditions' values beside it](../one-walker.md#rights), and judges each family in one pass.

## Cost

It is still 3 times slower, and a sum 4 to 5 times, where the aim is 2.

## Tests

`FamilyTreeTest`, `RandomPolicyTest`.
