# C113: twenty clients were too many for indexers that let 64 wait

## Found by

A model that tested the operator's tools.

## How it showed

Of 100 calls for different checkpoints, twenty at a time, over 20 were `overloaded`. The fix of C72 had left it so.

## Cause

Each call took a turn, though one turn answers all who wait. The spare turns piled up, and the limit counted them.

## Fix

Only the first who waits takes a turn, and the limit counts those who wait.

## Cost

None known. Not measured.

## Tests

`ExportTest.twentyClientsThatKeepAskingAreNotTooMany`; the check `checkpoints_in_a_crowd`.
