# `init` and `up` overwrote the authority's key and the signing key

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

In an operator's directory that lacked `cluster.json`, both exited with 0 and replaced the keys.

## Cause

The only guard looked for storage folders, which an operator's directory never has.

## Fix

`ClusterDir.checkNoRemains` refuses keys too, for `init`, `up`, `demo` and `restore`. The cluster file is now written first under another name and
renamed last, so an `init` that was cut short can still be run again.

## Cost

None.

## Tests

`DirectoryTest.keysAreKeptWhenTheClusterFileIsMissing`; the check `keys_overwritten`.
