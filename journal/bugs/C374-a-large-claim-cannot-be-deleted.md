# C374: a claim with 200,000 components could never be deleted

## Found by

A model that tested the write path.

## How it showed

The deletion was `overloaded` after 13 to 23 s, on an idle database.

## Cause

It asks two questions for each component. Past 128 MiB of them its reading could not be checked, so its draft never stood.

## Fix

The largest requests note only which entities they have read, in a `Footprint`, and that is checked against the changes since. [The design](../stale-reads.md) has more.

## Cost

Up to 32 MiB more for the one largest request.

## Tests

`LargeRequestTest` and `large_claim_cannot_be_deleted.py`.
