# C198: the cache of queries kept large arguments

Found by a model that tested queries.

## How it showed

About 200 queries, each with a text of 2 MB as the default of `get-else`, ended a peer.

## Cause

A typed query keeps the arguments that it rests on, and the cache weighs only its text. Its graph also grew with the paths into each run's arguments.

## Fix

A typed query is not kept if those arguments are over 2 KiB, and is dropped once its graph has outgrown its size (`TypedQuery.isSmall`).

## Test

`CountedWorkTest.aLargeArgumentIsNotKeptWithItsQuery`.

## Cost

Such a query is typed for each run.
