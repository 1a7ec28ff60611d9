# C35: worklists after a bulk load ended a relay

## Found by

A model that tested long lists.

## How it showed

60 worklists at once, after millions of claims had been loaded with their status, ended the relay or a peer without one.

## Cause

Each query brought the kept sieve up to date itself, from a list of every datom in the gap. The gap was measured in transactions.

## Fix

A query catches up on at most 16,384 datoms of the runs and as many of novelty. A longer gap is fetched once, as bitmaps, and until it is indexed queries go
without the sieve.

## Cost

Worklists are slower while a bulk load is unindexed. Not measured.

## Tests

`TieredDbTest.aQueryDoesNotCatchUpASieveOnABulkLoad`, and the check worklists_after_bulk_load.
