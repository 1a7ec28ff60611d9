# S117: a cut-off application opened an erased person

## Found by

A model that reproduced the faults which the journal admitted, in 0.7.0.

## How it showed

An application slept through an erasure and a restore of the key store. With the cluster down, it opened the name 310 s later.

## Cause

It asked its peer for erasures, however old that peer's facts were.

## Fix

A key's five minutes count from when the peer was last known to be current.

## Cost

A peer that is five minutes behind opens, seals and finds nothing.

## Tests

`SealFaultsTest.theFiveMinutesCountFromWhenThePeerWasLastCurrent`. On real processes, `cut_off_application_opens_the_erased`.
