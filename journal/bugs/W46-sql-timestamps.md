# W46: a JDBC timestamp lost its microseconds

## Found by

A model that tested the clients.

## How it showed

Two events 543 microseconds apart, saved as `java.sql.Timestamp` under a unique instant, became one entity (the check sql_timestamps).

## Cause

`Coercion` read every `Date` by `getTime()`, which has milliseconds.

## Fix

It calls `toInstant()`. `java.sql.Date` and `Time` have none, and are refused.

## Cost

A program that passed a `java.sql.Date` must now choose a zone itself.

## Tests

`CoercionTest.aTimestampKeepsItsMicrosecondsAndADayIsNoInstant`.
