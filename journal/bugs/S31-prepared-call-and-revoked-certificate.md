# S31: a call that the writer was still preparing was saved after its certificate was revoked

## Found by

A model that fixed S26 saw it by reading, and a model that fixed the server reproduced it in a simulated test.

## How it showed

A call waited behind another with its key. Its certificate was revoked, and the writer confirmed that. Then the call was saved.

## Cause

A certificate was judged only when a call arrived. The writer confirms a revocation once the serial stage has settled, which does not cover calls that have yet to reach it.

## Fix

A caller can be asked whether its certificate has been revoked since, and the serial stage asks where it judges tokens: after the key has been looked up, so a saved write is not refused. That covers imports too.
The refusal is `unavailable`, as for a later call of that holder. A final one could be false, since the request may also be on its way through another peer.

## Cost

One look-up in a set for each transaction. Not measured.

## Tests

`RevokedTokenTest.aCallThatIsStillBeingPreparedSavesNothingOnceItsCertificateIsRevoked` failed first. `TlsNetworkTest.aHandlerSeesThatItsCallerHasBeenRevokedSince` covers real certificates.
