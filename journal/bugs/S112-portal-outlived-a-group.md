# S112: a portal outlived its caller's group

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

After `provider set`, further fetches showed diagnoses that the person could no longer see.

## Cause

Each fetch identified the token anew, and compared rights as if the viewer were the same.

## Fix

`Pass` keeps the caller that signed in. Each step, each part of an answer and the watch run its `standing`, as HTTP does, and compare the viewer.

## Cost

`provider set` ends that provider's SQL connections.

## Tests

`RightsTest`, and `portal_outlives_lost_group.py`.
