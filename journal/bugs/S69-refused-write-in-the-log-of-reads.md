# A refused transaction stayed whole in the log of reads

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

After a failed `db/cas`, or any refusal of a keyed `varve transact`, the peer's files and `/v1/reads` had the request's values, user and key.

## Cause

`ReadLog.watchConflicts` logged the whole request of any conflict with an `actual`.

## Fix

It logs the reason, and the entity and attribute that were compared, which are in the database already. `refused-before` and `key-reused` show no value, and are not logged.

## Cost

The row of a function's conflict names no entity. Rows that earlier releases wrote stay until they are pushed out or deleted.

## Tests

`ReadLogTest.aRefusedWriteLeavesNoneOfItsValues`.
