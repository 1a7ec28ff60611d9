# Release 0.5.0 called a recovered database's newer backup damaged

## Found by

A model that tested the operator's tools.

## How it showed

A database was recovered, upgraded and then backed up to its usual place, as the changelog said. `restore` and `verify --backup` of 0.5.0 then said that a piece was missing.
That backup was the only way back from the upgrade.

## Cause

A recovered database now puts its identity in the names of its pieces, so that its log is never taken for its parent's. That change of format did not raise the version, and had no upgrade step.

## Fix

Such a backup's manifest has version 4, so 0.5.0 says that the format is newer, and writes nothing there. Other backups keep version 3. The changelog says to keep the old place.

The finder's script wants 0.5.0 to restore the newer backup, and still fails. That would need the old names, which lost data.

## Cost

None.

## Tests

`RecoveryTest.onlyARecoveredDatabasesBackupHasTheNewerVersion`, which failed before the fix.
