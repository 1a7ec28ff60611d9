# Python could not read a history of over 64 MiB

## Found by

A model that tested the clients and connectors.

## How it showed

`history` of a claim with 30 photos raised `TooLargeError` before its first row.

## Cause

It always asked for 5,000 rows, and a reply is bounded in bytes.

## Fix

After `too-large` it asks for a sixteenth as many, and after each page for twice as many, up to 5,000. That works with peers of 0.5.0 too.

## Cost

Such a history takes some refused calls.

## Tests

`test_a_history_may_be_larger_than_a_reply`.
