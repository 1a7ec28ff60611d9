# W94: `export --since` took a parent's checkpoint from past the fork

## Found by

A model that tested a restored database.

## How it showed

The command exited with 0, and printed a proof for the restored database's own log of that size.

## Cause

Only the checkpoint's size is sent, and nothing looked at whose it was.

## Fix

For another database's checkpoint, the command checks the proof against its hash, and gives `lost-history` if that fails. HTTP and Java still answer for a bare size,
as does the command after a `recover`, which keeps the checkpoints' origin. Such a proof cannot pass a check against the lost checkpoint.

## Tried and failed

Refusing the size like any bare number past the fork. That also refuses the restored database's own checkpoints, which the manual's routine for auditors gives with no `db`.

## Cost

The command parses the export. Not measured.

## Tests

`StoresTest`.
