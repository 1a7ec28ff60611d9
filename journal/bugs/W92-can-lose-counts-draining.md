# W92: `can-lose` counted copies that were about to be dropped

## Found by

A model that read the operator's tools.

## How it showed

In a simulation with two of three keepers draining, it said that the third could be lost.

## Cause

It counted every other keeper's copies. A draining keeper drops its own on the word of the very node in question.

## Fix

It leaves draining keepers out. Striking a keeper off still counts them, since they then keep their copies until the remaining owners have them.

## Cost

During a drain it can say no for a little longer.

## Tests

`RedundancyCheckTest.copiesThatAreAboutToBeDroppedAreNotCounted`.
