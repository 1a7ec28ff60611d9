# From an older copy, `credentials --revoke` said "Revoked" of a holder that went on writing

## Found by

A model that tested the operator's tools.

## How it showed

An application's credentials were replaced after the safe copy of the directory was taken. The copy revoked them with exit 0, and the application still wrote.

## Cause

The command revoked the serial number in its own file. The cluster had no record of the replacement.

## Fix

Each merge of the access list records, in a ref, the directory's certificates whose names have a revoked one. `--revoke`, `--replace` and the retiring of a storage node also revoke
those that the cluster has under the name.

If storage is down the command fails, and `token sync` later sends only the directory's own certificate: run the command again instead.

## Cost

A new ref, and a read of it for each revocation. Replacements by earlier releases are known only after a `token sync`. Not measured.

## Tests

`DirectoryTest.anOlderCopyRevokesWhatHasReplacedItsCredentials`; the check `revoke_replaced_from_copy`.
