# C427: A component's own parent was taken for a second one

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

A row that gave a claim its own exposure, in another component attribute, was a conflict.

## Cause

`KeyedRows` counted links.

## Fix

It counts parents.

## Cost

None.

## Tests

`KeyedRowsTest`.
