# A record's `List` of tuples could not read one tuple

## Found by

A model that tested the clients.

## How it showed

`List<Money>` read an attribute once it had many values, and was refused at a basis before that.

## Cause

The one tuple's slots were taken for the list's items.

## Fix

If the schema of the basis says that the value is one tuple, a collection of records or lists gets it as its one item.

## Not chosen

Wrapping for every collection would break a `List<Keyword>` that reads a tuple's slots.

## Cost

One look in the schema for each such component that is read.

## Tests

`RecordsTest.aListOfTuplesReadsAnAttributeThatHasOneOrMany` and `aListOfPlainValuesReadsATuplesSlots`.
