# A warehouse's number was taken for a restored database's

## Found by

A model that tested the clients.

## How it showed

With the cluster and the extracts lost, `--since 3 --db NEW` exited with 0. The warehouse then had payments 1, 20 and 4000, and the database 1, 300 and 4000.

## Cause

`--db` must name the new database, and it vouched for `--since` too.

## Fix

`--since` takes `T@DB`, and the warehouse saves both. A bare number after a fork needs the folder's newest manifest to vouch for it. An extract that crosses a fork restates every fact that was ever withheld, since a release may have been lost.

## Not chosen

Refusing every such run would make a restored database reload its warehouse after each lost extract.

## Cost

On a restored database, a number after the fork needs its identity in a new folder. It left [W286](W286-extract-since-another-restore.md) and [W287](W287-extract-lacks-a-value-whose-withholding-was-lost.md).

## Tests

`IncrementalTest.aWarehousesNumberIsNotTakenForARestoredDatabases` and `aRestoreMustKeepTheWithholdingsThatAnExtractOfThePastApplied`.
