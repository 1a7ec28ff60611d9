# C219: a pull's default had one class from a relay and another from the peer

Found by a model that tested queries.

## How it showed

In a pattern that was a query's argument, the default `0` came back as a `Long` or as an `Integer`, by where the query had run.

## Cause

Sending arguments to a relay gives them the classes of values. The peer did that for every argument but a pull pattern.

## Fix

The engine does it for a pattern too (`Inputs.normalPattern`).

## Test

`EitherPlaceTest.aDefaultOfAPullHasOneClass`.

## Cost

Such a default is always a `Long`, an `Instant` or `Bytes`, where it was an `Integer`, a `Date` or a `byte[]`. `Database.pull` still returns a default as it was given.
