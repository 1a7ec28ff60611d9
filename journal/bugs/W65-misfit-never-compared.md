# W65: a query was refused for a value that never reaches the attribute

## Found by

A model that tested the fixes of queries.

## How it showed

Four queries that 27db993 answered were `invalid`: a table of labels with the key `:else`, one setting of a map picked by an argument, the wildcard
`[(= ?from "all")]` of an optional filter, and the rows of one kind in a list of tuples, picked by an argument.

## Cause

Since the fix of W4, a value had to fit some type that `TypeGraph` reached from it, even by a way that no row takes.

## Fix

An argument picks tuples as a constant does, and so does one with a single value that is only the key of `get` or `nth`. A value that is only
compared with an argument need not fit what that argument goes on to meet. Nor need a map's key that some clause asks for by name.

A value that only a predicate keeps from an attribute, as in `[$rows ?k] [(int? ?k)] [?c :serial ?k]`, is still refused, on purpose: clauses have
no order. So is an argument that is itself a wildcard of another type. The changelog has the upgrade step.

## Cost

Not measured.

## Tests

`TypingTest.aValueThatNeverReachesAnAttributeNeedNotFitIt`, and `oneThatDoesReachItMustFit` for the other side.
