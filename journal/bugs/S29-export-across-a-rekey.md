# S29: an export that was made during a `rekey` looked forged

## Found by

A model that tested the core.

## How it showed

Of 243 exports across ten rekeys, 10 were handed out that `varve check` called `corrupt` under either key.

## Cause

The signer read the key once for the checkpoint, and again for the export when that had its turn.

## Fix

It signs an export only with the key that signed its checkpoint, and otherwise fails as `unavailable`. The peer then asks the next indexer.

## Cost

One check of a signature for each export. With one indexer, an export that spans a `rekey` has to be asked for again.

## Tests

`ExportTest.anExportThatIsMadeWhileTheKeyIsReplacedChecksWithOneOfThem`.
