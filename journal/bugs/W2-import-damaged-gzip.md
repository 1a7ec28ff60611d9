# A damaged gzip file saved false amounts

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

One flipped bit saved 11 amounts that were never in the file. The import failed only at the end, and then refused a sound copy as changed.

## Cause

Transactions were sent as they were unpacked, and gzip's checksum comes last.

## Fix

`ImportInput` unpacks all of a gzipped input before it gives any byte. A gzipped pipe is copied to an unlinked temporary file for that.

## Cost

One more unpacking, not measured. A gzipped pipe needs its size on disk, and is not saved as it arrives.

## Tests

`ImportInputTest`, which flips every bit of a file in turn; the check `import_damaged_gzip`.
