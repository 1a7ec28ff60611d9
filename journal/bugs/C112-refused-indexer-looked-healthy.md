# C112: an indexer that storage refused looked healthy

## Found by

A model that tested the operator's tools.

## How it showed

From a copy of the cluster's folder, which knew of no revocation, `can-lose` counted a standby indexer whose credentials were revoked.

## Cause

An indexer's health said only that the process answered. The fix of C81 had covered transactors alone.

## Fix

An indexer is `failing` once it has neither read the catalog nor renewed its lease for 10 s. `can-lose` counts none that is failing.

## Cost

No new calls. While the log group is down, indexers fail their health too, as does the active one while the group takes no writes. For the first 10 s such an indexer still counts.

## Tests

`IndexerTest.anIndexerThatIsCutOffFromStorageSaysSo`; the check `revoked_indexer_counted`.
