# W373: a restore from a template was not noticed

## Found by

A model that tested the fixes of erasure.

## How it showed

After the key store was put back from `CREATE DATABASE … TEMPLATE`, `find` missed a name and a lost subject got a second key.

## Cause

The copy has the same start time and the same number for its table's file.

## Fix

The incarnation has the file's path, which includes the database's number.

## Cost

None.

## Tests

`SealFaultsTest.aCopyOnTheSameServerCountsAsARestore`.
