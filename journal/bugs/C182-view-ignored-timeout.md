# C182: a user's view ignored the timeout of its basis

## Found by

A model that [tried rights again](../rights-tried-again.md) on a cluster.

## How it showed

With the relay and storage paused, `as(viewer).db(basis)` failed after 5 s, whether the basis allowed 200 ms or 30 s.

## Cause

The policy was fetched under a new value's default limit.

## Fix

It is fetched under the basis's.

## Cost

At first the call could take that limit twice: for the basis, and for the policy. Since rights are taken [in one place](../rights-lease.md), the policy gets only what the basis has left.

## Tests

`FilteredViewTest`.
