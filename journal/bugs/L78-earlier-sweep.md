# L78: a sweep of 0.7.0 undid what this release had decided

## Found by

A model that tested the fixes of erasure.

## How it showed

While releases were mixed, one sweep of 0.7.0 showed an erased person to applications of 0.7.0, and destroyed a key within its grace.

## Cause

0.7.0 takes any cancellation to enable the key, and gives every erasure the grace in `grace_seconds`.

## Fix

It now fails on a cancellation that leaves a request standing ([S120](S120-repeated-cancel.md)). `grace_seconds` has the longest grace that was ever set.

## Cost

A sweep of 0.7.0 does not obey a grace that this release has lowered.

## Tests

`StandingTest`. With both releases, `earlier_program_revives`.
