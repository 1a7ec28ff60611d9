# C315: a large report over a variable attribute failed

Found by a model that tried the fixes of queries.

## How it showed

On 60,000 claims, a join of two variable attributes failed with "half a surrogate pair". Release 0.5.0 answered it.

## Cause

It came with the second fix of [W239](W239-names-lost-in-rules.md). A mark is a symbol that cannot be stored, and scratch files wrote symbols as stored values. No test had spilled one.

## Fix

They write a symbol's name as any text.

## Test

`RowCodecTest`, which failed before.
