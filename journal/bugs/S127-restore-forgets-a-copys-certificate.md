# S127: a restore forgot a certificate that a copy had issued after the backup

## Found by

A model that tested the fixes of erasure, restores and access.

## How it showed

After a restore beside the old folders, `credentials app --revoke` said "Revoked", and the certificate that a copy had issued under that name still read.

## Cause

The restore took the folders' access list, but only the backup's list of certificates.

## Fix

It takes both lists from both. So it also revokes a lost node's certificate that was replaced after the backup.

## Cost

None.

## Tests

`OldDirectoryTest.aRestoreToAnEarlierPointKnowsWhatACopyRevokedAndIssuedAfterTheBackup`, and `revoke_after_restore_misses_a_certificate.py`.
