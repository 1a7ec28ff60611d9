# S43: `verify` passes a forged access list once it is committed (open)

Found by a model that read what [W143](W143-signer-that-was-away.md) had left. promises.md stated it as an assumption.

**How it shows.** Whoever can rewrite one log member's disk leaves an accepted access list there, with an admin's token of their own. A read that reaches that member commits it. `verify` reports the value before that read, and nothing after it.

**Cause.** Members check who is calling when the ref is set, but store no proof of it. A committed list that the operator wrote looks the same as any other.

**The fix, not built.** The operator signs each version of the list, and `verify` checks the signature. Peers should check it too, so that a forged token never works. Lists that released versions stored have no signature, so an upgrade must sign the present one, and a forger must not be able to pass for such a version afterwards.

**Test.** `ForgedAccessTest` is expected to fail. It commits an unsigned list directly. `HoldingsTest.norIsAnOperatorsOnceItHasBeenFinished` shows that one member's accepted value ends up so.
