# W371: a restore beside an old copy of the directory answered for dates that were lost

## Found by

A model that tried the fixes of [a move](../moving.md), which had brought it. It was never released.

## How it showed

A stopped cluster was backed up and copied, ran on, and was lost. With the copy put back at the usual path, the restored database gave 3 of 10 facts as of a later date, where it should say `lost-history`.

## Cause

`restore` took the parent to have stood still if its folders ended with the backup, and the directory was at the path from which its nodes had run. A copy that is put back passes both.

## Fix

Only a retired directory keeps the downtime's dates, and not even that if its nodes last ran from another path.

Nothing on a disk can tell a copy that was put back from the original, since a machine's image keeps even the inodes. So an operator who retires such a copy is still believed.

## Cost

A move that leaves out `touch D/retired` loses the downtime's dates, as in 0.7.0.

## Tests

`restored_copy_answers_lost_dates.py`.
