# C403: calls that gave up kept their sessions, or their callers

## Found by

A model that tested Varve against what it relies on, in 0.7.0.

## How it showed

With the standby down, 100 failed seals left 97 sessions, and no name could be opened. Over TLS, a silent store failed after 10 s.

## Cause

The only limit was the socket's. A session that waits for a standby does not see it close, and closing TLS waits again.

## Fix

A call runs on another thread. Its caller leaves at the deadline, and cancels the statement.

## Cost

A change of threads for each call to the key store.

## Tests

`SealFaultsTest.aCommitThatTheStandbyLacksFailsAndLeavesNoSessionBehind` and `aCallEndsAtItsLimitWhateverTheDriverWaitsFor`. On real processes, `standby_down_stops_opening` and `silent_key_store_over_tls`.
