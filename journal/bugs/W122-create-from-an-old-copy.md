# W122: `create` from a copy that 0.4.0 had initialised made another database with the old identity

## Found by

The model that fixed W14, which left it.

## How it showed

An operator keeps a safe copy of D from before `create`. If release 0.4.0 or earlier had made D, then on emptied nodes that copy made an empty database, in which the same `db` and t give other answers.

## Cause

Such a directory has no mark of the original, and one without a mark passed as the original.

## Fix

Only a directory with the mark gives a database its identity, in `create`, `up` and `restore`. One without it still finishes a `create` whose database exists.

An image of the whole disk has the mark too, and no program on it can tell it from that disk. promises.md assumes that none is used to create a database again.

## Cost

A directory that 0.4.0 initialised, and in which it finished no `create` or `restore`, has to be made again. It holds no data.

## Tests

`DirectoryTest.aCopyCreatesNoDatabaseUnderTheSameIdentity`.
