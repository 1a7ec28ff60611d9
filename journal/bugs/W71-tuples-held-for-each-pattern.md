# W71: a list of tuples that several patterns read was `too-large`

## Found by

A model that tested the fixes of queries.

## How it showed

Twelve patterns on 48,000 triples were refused. 27db993 answered.

## Cause

Since the fix of W4, each pattern had a typed copy of the whole list, which counted against the query's memory.

## Fix

A pattern keeps only the tuples that its constants pick, and copies only those in which typing changed a value.

## Cost

Patterns with no constant still each hold a copy of the tuples whose values were converted. Not measured.

## Tests

`TypedBodiesTest.aListOfTuplesIsNotHeldAgainForEachPattern`.
