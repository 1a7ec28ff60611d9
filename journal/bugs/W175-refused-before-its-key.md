# The resend of a saved write was refused before its key was looked up

## Found by

A model that reviewed the writer's code, and another that reproduced it.

## How it showed

A saved change of the schema got `forbidden` once its admin's token had expired. Another saved write got `too-large` after its sender had come under too many rules.

## Cause

`Transactor.offer` failed the call as soon as the token failed its check. `Api.transact` built the caller's rights only to learn whether there is a policy.

## Fix

The writer checks an admin's token only once the key is known to be unsaved and the request needs the role. A bad one is `unauthorized`, which is no verdict. The server asks only whether a policy exists. See [one offer](../one-offer.md).

## Cost

`transactAsAdmin` with a bad token is `UNAUTHORIZED` in place of `FORBIDDEN`, and saves a transaction that needs no admin, as its connection may anyway.

## Tests

`OneOfferTest.anExpiredTokenRefusesNoSavedKeyAndSettlesNoOther`.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
