# `create` from a copy made another database with the old identity

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

After the disks were emptied, a copy of the directory from before `create` made an empty database, in which the same `db` and t gave another answer.

## Cause

The only guard was a setting, which `create` clears in its own directory alone.

## Fix

`init` records the inode and time of creation of a file. A copy has others, and `create`, `up` and `restore` give no database its identity. An image
of the whole disk still passes as the original. So did a directory from an earlier release, which is W122.

Drawing the identity in `create` would close that too, but the nodes have it in their cluster files and journals by then.

## Cost

`create` must run in the directory that `init` made.

## Tests

`DirectoryTest.aCopyCreatesNoDatabaseUnderTheSameIdentity`; the check `create_from_copy`.
