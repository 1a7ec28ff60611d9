# W98: an ident's new name matched nothing in the past, where it could only be an entity's

## Found by

A model that tested the fixes of queries.

## How it showed

As of a t before a rename, the new name found no rows from `[$groups "live" ?s]`, or beside a default that was an argument (the check
later_name_in_a_source).

## Cause

Since W79 a later name counts only where an unknown one is an error. In both places it was none, though the manual says that it is: the column and
the default were taken to hold anything.

## Fix

A tuple that the query's own constants or arguments pick must fit. A default that is an argument with one value counts as that constant. A column
that stays given keeps the entity that its later name was found to have.

In a list that a rule or an `or` reads, only the names of the basis count. The manual says so.

## Cost

A value that does not fit is now `invalid` in those two places, where it matched nothing.

## Tests

`GivenValuesTest.aLaterNameReadsThePastWhereItCanOnlyBeAnEntitys`.
