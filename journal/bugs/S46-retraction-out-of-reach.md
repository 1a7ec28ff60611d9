# S46: a retraction put a claim out of everybody's reach

## Found by

A model that [tried rights](../rights-tried.md) on a cluster, before their release.

## How it showed

An adjuster who could neither delete a claim nor move it south retracted its region. No adjuster could see it any more.

## Cause

Only assertions were judged by the state after.

## Fix

Retractions are too, unless their entity or its target is deleted.

## Cost

One more check for each retraction under a rule.

## Tests

`PolicyTest.aRetractionDoesNotPutAClaimOutOfReach`.
