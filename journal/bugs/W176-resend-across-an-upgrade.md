# During the upgrade of a restored database, a saved write's resend got `conflict`

## Found by

A model that tested the upgrade.

## How it showed

Through a peer from before 0.5.0, a saved call of a function with a number got `key-reused`. Each new one was `invalid`, for good.

## Cause

Such a peer puts a prefix before the request, with the transactions that the restore has lost. The digest now covered it, and any body that did not parse got a verdict.

## Fix

`Doubt` passes the prefix over, so the digest is the old one. A new call is saved unless one of its numbers might be a lost transaction or ident. It is then `lost-history`, which settles nothing and asks for `db`. A body that does not parse gets no verdict either.

## Not chosen

Ignoring the prefix would let a lost number name another transaction. The old check, which watched how a function used each number, is too much code to keep for one upgrade.

## Cost

Behind such a peer, a function's amount from 128 to about a million needs `db`, since it looks like an ident's id.

## Tests

`OneOfferTest.aRequestOfAPeerFromBeforeTheLastReleaseIsNeverRefusedForItsForm`.

## What is left

Behind such a peer, a new call with such an amount and no `db` gets `lost-history`. That is no final refusal: the same key can still be saved, and a saved key gets its reply. `OneOfferTest.anAmountThroughSuchAPeerGetsItsSavedReplyOrSettlesNothing` checks both, and passes.
