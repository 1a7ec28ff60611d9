# W108: a backup that spanned a `recover` filed the new history under the old identity

## Found by

A model that tested the operator's tools.

## How it showed

A backup of an importing database was paused. A `recover` lost t = 7, and another write took that number. The backup woke and exited with 0. Restored, it gave the new t = 7 for the old `db`.

## Cause

It read the identity first and the log's tail last, through a host that belongs to no era.

## Fix

A backup's host belongs to the era in which it began, as an import's does, so a recovery ends it. The earlier backup in the directory stays whole.
`verify` writes nothing, and keeps its host, so that it can still be run while a recovery is unfinished.

## Cost

Such a backup has to be run again.

## Tests

`RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`; the check `backup_across_recover`.
