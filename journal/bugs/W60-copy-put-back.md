# A copy that was put back over its directory created the database again

## Found by

A model that tested the fixes of the commands.

## How it showed

After the disks were emptied and the safe copy was copied over the directory, `create` made an empty database with the old identity.

## Cause

Writing over the file that marks the original keeps its inode and time of creation.

## Fix

The file is deleted once the database exists, so a copy that is put back makes a new one.

## Cost

None.

## Tests

`DirectoryTest.aCopyCreatesNoDatabaseUnderTheSameIdentity`.
