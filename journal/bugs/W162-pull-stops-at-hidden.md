# W162: a pull of `*` stopped at the first hidden attribute

## Found by

A model that [tried rights](../rights-tried.md) on a cluster, before their release.

## How it showed

Under the manual's policy, an adjuster's claim had no reserve or status, and a nurse's had no medical notes.

## Cause

The loop that reads an entity ends at an attribute that it passes over, once no named one is left. With `*` it had never passed over one.
The tests compared two databases that differ in what is hidden, and both lacked the same facts.

## Fix

It never ends early under `*`.

## Cost

None.

## Tests

`PolicyTest.aWholeClaimGoesOnPastAHiddenAttribute`.
