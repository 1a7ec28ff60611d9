# L62: a stopped cluster's backup joined two histories

## Found by

A model that reproduced what the journal admits.

## How it showed

After a `recover`, with one member on a disk from before it, the backup had nine transactions that were given up, and lacked nine that were acknowledged. `verify --backup` passed it.

## Cause

`StoppedLog` set a journal of an earlier era aside only for a salvage. It then took each ref's highest version, which was the given-up catalog, and the newest journal followed that catalog's log.

## Fix

Such a journal is always set aside, and its member counts as one that has lost its log. If only a keeper's group or memo shows the recovery, the folders are not whole.

Backups that are joined already have a tree that was made from both halves, and no frame names the one before it. So `JoinCheck` judges the facts after the backup's indexes, where such a join lies.
It finds ids that only a fork can have led to, where the lineage has none, and a retraction of a fact that the indexes lack. `verify --backup` then fails, and `restore` needs `--as-of`.

**Limits.** If the later half makes no entity, and changes nothing that the halves differ in, its log could be a sound database's. Only a checkpoint of the recovered database shows that.
A backup with the given-up history alone is a true backup of the parent. A cluster that was restored from a joined backup is not judged once it has indexed the join.

## Cost

`verify --backup` and `restore` read the unindexed log once more, and look up at most 10,000 facts. A salvage that has forgotten a fork may need `--as-of` too.

## Tests

In `audit`'s `RecoveryTest`: `aStoppedClustersBackupHasTheRecoveredHistoryOrIsRefused`, `norIsItTakenFromOldMembersIfAKeeperRemembersTheRecovery` and `aBackupThatJoinsTwoHistoriesIsRestoredOnlyToANamedEnd`. On real processes, `stopped_backup_mixes_eras.py`.
