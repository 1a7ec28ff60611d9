# S42: an indexer that refused every signature stayed healthy

## Found by

A model that tested zones as an operator would.

## How it showed

After a `recover`, with the other indexer gone, every checkpoint and export failed, as [W143](W143-signer-that-was-away.md) demands. The indexer's `/health` said `ok`.
The same held once the log contradicted a checkpoint.

## Cause

Both refusals were told only to whoever asked for a signature.

## Fix

An indexer is `failing` once it has waited 10 s to hear from another, whether or not anybody asks it to sign. Its health names the silent one.
It is also `failing` from the signature that finds a contradiction until the key is replaced, or a signature succeeds.

An indexer with no key or no data directory stays healthy, since an operator may mean it not to sign.

## Cost

`can-lose` does not count such an indexer as a standby, though it still indexes. After a restart, a contradiction shows again only at the next signature.

## Tests

`RecoveryTest.anIndexerThatWasAwaySignsNoLogThatMayHaveBeenPutBack` and `signingSaysHowToGoOnWhetherTheLogIsShorterThanWhatWasSignedOrDiffers`.
