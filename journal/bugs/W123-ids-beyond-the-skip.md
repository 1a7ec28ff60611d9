# W123: an id that another history gave beyond a restore's skip names another entity

## Found by

The manual admitted it, among limits that were not refused.

## How it showed

Two restores of one backup were given the same draw, and each made a claim. Without `db`, the id of one's claim read the other's. Chance does the same, with odds of about the families that they have made over 67 million.
So does a parent that makes more families after its backup than the restore skips: at first at least 67 million. That was not run.

## Cause

An id has 32 bits for its family and none for its database. A restore starts at a family that it draws from a span beyond the backup's last, and knows nothing of what other histories have given.

## Fix

A request that names no database reads only up to the earliest fork, where no history had given the id. One that names the other restore is `invalid`. [Naming a forked database](../forks.md) has the design, its cost, and the case that no fix can cover.

## Before that

None exists that keeps the ids' format and the manual. A restore has only the backup to go by, so whatever it skips, a parent may have gone further, and two restores differ only by chance.
Once both histories have given an id, a program that has it from one and a program that has it from the other send the same bytes. Any answer is wrong for the first, and any refusal stops the second.

## Tried and failed

By reading only. To ask for `db` with every id from after the fork, as W12 does for those with idents, is exact, but stops every program that writes by id without `db`, for good.
A parent could refuse to pass the skip, but it does not know which of its backups will be restored. A wider skip moves the limit, and leaves room for fewer restores.

## Cost

After a fork, callers must name the database.

## Tests

`BackupTest.anIdThatAnotherHistoryGaveFarBeyondTheBackupIsRefused`.
