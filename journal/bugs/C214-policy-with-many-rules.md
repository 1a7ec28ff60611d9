# C214: a policy with 64 conditional rules locked every token out

## Found by

A model that tested rights on a cluster.

## How it showed

The policy was accepted. Every read, and every attempt to replace it, was then `too-large`.

## Cause

A caller's rules were the bits of one `long`, and the limit was met only when they were used.

## Fix

They are a `BitSet`, so no stored policy has a limit. `db/setPolicy` refuses more than 1,000 rules, unless the stored policy has as many.

## Cost

A test of an attribute is a call on two small sets, where it was one instruction.

## Tests

`CoveredRecordsTest.aCallerHasAsManyRulesAsAPolicyMay`.
