# S124: `--revoke` missed a certificate that another copy had issued

## Found by

A model that read the fixes of storage. The fixer reproduced it on real processes.

## How it showed

Two copies of the directory each ran `credentials app`. `credentials app --revoke` printed "Revoked app", and left the other copy's valid.

## Cause

The cluster kept a list only of the certificates that replace revoked ones.

## Fix

That list now has every unlisted holder's too. `credentials` adds to it at once, and says so if storage is out of reach. Every merge of the access list adds the rest, such as those of earlier releases.

## Cost

One line of a ref for each such certificate, and one change of that ref when it is issued.

## Tests

`OldDirectoryTest.aRevocationTakesTheCertificatesThatEveryCopyHasIssuedUnderTheName`.
