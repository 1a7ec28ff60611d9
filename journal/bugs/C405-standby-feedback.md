# C405: sweeps failed beside a standby that sends feedback

## Found by

A model that tested Varve against what it relies on, in 0.7.0.

## How it showed

Three sweeps of four failed beside an idle standby with `hot_standby_feedback`.

## Cause

The standby reports every 10 s, and the sweep tried for 2.5 s.

## Fix

It waits up to 20 s for the horizon before it rewrites, and goes on to the other tables and the log if one keeps a key.

## Cost

A sweep beside an old transaction takes that long to fail.

## Tests

`SealFaultsTest.aSweepWaitsForTheFeedbackOfAStandby`. On real processes, `sweep_fails_under_standby_feedback`.
