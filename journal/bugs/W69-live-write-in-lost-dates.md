# A restored import's first live write gave its lost dates another answer

## Found by

A model that tested the fixes of the read path.

## How it showed

An importing database was restored with the operator's clock ten minutes ahead. After it went live and saved a write, a date that had been
`lost-history` gave an older value than the parent had given.

## Cause

Nothing kept a live transaction out of the lost dates, and a peer takes any transaction among them for an import that has gone on.

## Fix

Going live settles every date up to the last that a restore has lost, as the restore of a live database does at once. A restore whose clock
is more than 2 s ahead of storage's is refused, as that of a live database already was.

## Tried and failed

Settling those dates without the refusal: the log takes no instant so far ahead, so the database could not go live.

## Cost

An operator whose clock is ahead has to set it and restore again.

## Tests

`BackupTest.aRestoredImportGoesLiveAfterTheDatesThatItLost`.
