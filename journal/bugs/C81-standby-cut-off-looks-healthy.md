# C81: a standby that was cut off from storage looked healthy

## Found by

A model that read the transactor's health.

## How it showed

Its `/health` stayed 200, though it could not have taken over.

## Cause

A transactor's health said only that the process answered.

## Fix

It is `failing` once it has neither written nor had an answer about the lease for 10 s.

## Cost

A standby asks the log group once more every 2 s. While the log group is down, transactors fail their health too.

## Tests

`TakeOverTest.aStandbyThatIsCutOffFromStorageSaysSo`.
