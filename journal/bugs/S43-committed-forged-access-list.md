# S43: `verify` passed a forged access list once it was committed

Found by a model that read what [W143](W143-signer-that-was-away.md) had left. promises.md stated it as an assumption.

**How it showed.** Whoever can rewrite one log member's disk leaves an accepted access list there, with an admin's token of their own. A read that reaches that member commits it. `verify` reported the value before that read, and nothing after it.

**Cause.** Members check who is calling when the ref is set, but store no proof of it. A committed list that the operator wrote looks the same as any other.

**Fix.** Each merge signs, with the admin's key, the lines that its directory added and those that the last valid seal has (`AccessSeal`). `verify` reports any other line, and any that its directory has revoked.

Signing each whole list was the first plan. But every merge takes in the cluster's lines, so the next `token list` would have signed the forgery. And as an unsigned line is always reported, a forger gains nothing by passing for release 0.5.0. A directory of that release signs all that it holds, once, before it takes in any more.

**Left.** Nodes check no signature, so a forged token works until `verify` finds it and it is revoked. To refuse it, each node must know from outside the log that its cluster signs. The cluster file cannot say so, since 0.5.0 refuses a field that it does not know. A mark in the authority's certificate could, and was not tried. `verify` also misses the removal of a person's or a certificate's revocation, which the next merge puts back.

**Cost.** A merge reads one more ref. A token that another copy of the directory added under 0.5.0 fails `verify` until that copy runs `token sync`.

**Test.** `ForgedAccessTest`, which now runs the real commands. Its `itsTokenIsRefused` is expected to fail.
