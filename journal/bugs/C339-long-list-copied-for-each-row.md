# C339: a query with a long list ended its peer

Found by a model that tested the undone fix of [W277](W277-name-still-equals-a-long.md). The model that fixed it showed that it needs no such fix.

## How it showed

With 5,000 entities and 2,000 given pairs, `[?c _ ?v] [(tuple ?c ?v) ?k] [(contains? ?x ?k)]` ran a peer of 416 MiB out of memory. So did the same test inside an `or-join`.
`[?c _ ?k] [(contains? ?x ?k)]` with 3,000 longs was answered.

## Cause

Rows share an argument, which is counted once. But a batch is merged, and a rule's questions are gathered, by keys that each held a deep copy of every collection in the row. No budget saw those 4,096 copies.

A sort had the same fault, by reading: each of up to 256 runs on disk read its own copy back.

## Fix

A key refers to its collection. A sort leaves an argument of over 16 KiB in memory, and writes only its place. Taking the marks off a value no longer copies an argument.

This is on the path of a read. It only removes work.

## Test

`CountedWorkTest.aLongListIsNotCopiedForEachRow` allocated 1,415 and 768 MB before the fix, against a bound of 134. `aLongArgumentIsNotReadBackForEachRunOfASort` failed too.
`aThousandGivenPairsAreFoundInLittleMemory` is the query that the undone fix broke, and passed before.

On a real peer, both queries that had ended it were then answered, in 19 and 7 s on two busy cores. `contains?` still goes through its list for each row, so one with 40,000 longs timed out after 40 s, and the peer lived.

## A list inside a `not`

A model that tested the fix found that 1,000 numbers in `(not [(contains? ?x ?v)])` were `too-large` for 3,000 rows, as in 0.5.0. Each question of a rule counted the shared list in full.
Questions and answers are now counted as rows are. `CountedWorkTest.aLongListIsNotCountedForEachQuestionOfANot` shows it.
