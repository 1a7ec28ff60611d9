# S43: `verify` passed a forged access list once it was committed

Found by a model that read what [W143](W143-signer-that-was-away.md) had left. promises.md stated it as an assumption.

**How it showed.** Whoever can rewrite one log member's disk leaves an accepted access list there, with an admin's token of their own. A read that reaches that member commits it. `verify` reported the value before that read, and nothing after it.

**Cause.** Members check who is calling when the ref is set, but store no proof of it. A committed list that the operator wrote looks the same as any other.

**Fix.** Each merge signs, with the admin's key, the lines that its directory added and those that the last valid seal has (`AccessSeal`). `verify` reports any other line, and any that its directory has revoked.

Signing each whole list was the first plan. But every merge takes in the cluster's lines, so the next `token list` would have signed the forgery. And as an unsigned line is always reported, a forger gains nothing by passing for release 0.5.0. A directory of that release signs all that it holds, once, before it takes in any more.

Nodes then still checked no signature, so a forged token worked until `verify` found it. Now each accepts only lines that it has seen under a valid seal (`SealedLines`). It must know from outside the log that its cluster signs.

| Where that could be said | Outcome |
| --- | --- |
| The cluster file | 0.5.0 refuses a field that it does not know |
| Nowhere: a node starts to check when it first sees a seal | A forger removes the seal and waits for a restart. An upgrade would also shut out tokens that another copy of the directory had yet to sign |
| A name in the authority's certificate, which each node has with its own | Chosen. It is a URI, which needs no identifier of our own. `credentials --reissue` adds it to an older cluster, and refuses while a line is unsigned |

`--credentials-from` would have signed whatever the old directory had taken in, so a directory now notes which lines were unsigned.

A signature shows who wrote a line, and not that it is the newest. So a forger could still put back an earlier list and seal, or drop a revocation, and a node that started afterwards accepted the holder.
Now each storage node keeps the revocations in its [memo](../memo.md), and nodes ask for those before they rely on a list. That entry gives the limits.

**Cost.** A merge reads one more ref, and so does a node when the list gains a line, or each second while one is unsigned. A token that another copy of the directory added under 0.5.0 fails `verify` until that copy runs `token sync`.

**Test.** `ForgedAccessTest`, which now runs the real commands. `AccessWatchTest.aListThatDropsARevocationLetsNobodyBackIn` has a member that has forgotten.
