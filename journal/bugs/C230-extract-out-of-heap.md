# `varve extract` ran out of heap on a wide table

## Found by

A model that tested the clients and connectors.

## How it showed

With 240 columns of short, mostly distinct texts, eight threads filled the 2 GiB.

## Cause

Parquet lets each column's dictionary grow to 1 MiB of values, and keeps objects for each entry. A thread's bound counted only the values' bytes.

## Fix

The columns share 4 MiB of dictionaries. One that outgrows its share is written plainly. A text also counts the four bytes of its length.

## Not chosen

Counting the overhead for every value would make every table's files about ten times smaller.

## Cost

In a wide schema, a column with thousands of distinct values may take more room. That was not measured.

## Tests

`ColumnTypesTest.theDictionariesOfAWideTableShareOneBound`.
