# C404: an opener of over 10,000 people fetched again and again

## Found by

A model that tested Varve against what it relies on, in 0.7.0.

## How it showed

Of 12,000 names, 301 were open after 30 s and 48 calls.

## Cause

The opener relied on the process's cache, which holds 10,000 keys.

## Fix

An opener that fetches keeps all its result's keys, each for its five minutes.

## Cost

Those keys stay in memory as long as the opener does.

## Tests

`SealFaultsTest.aResultOfMorePeopleThanTheCacheHoldsTakesOneCall`. On real processes, `opener_fetches_keys_again_and_again`.
