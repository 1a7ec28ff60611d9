# C335: a peer that refused every token called itself healthy

A lead from a model that tried earlier fixes, which saw a new peer's `/health` give 200 before it had read the tokens.

**How it showed.** The fixer reproduced another case of it. While a peer could not read its file of revoked tokens, every call got 503 and `/health` got 200, so a balancer would keep sending it calls.

**Cause.** Health never asked whether the peer can judge a token. It cannot before it has read the list, without a signature on it, after its lease, or without its files.

**Fix.** A peer's health asks for the tokens as a call does, and fails with the same words. So it covers all four cases.

**Cost.** One look at the tokens in memory for each call of `/health`. It is not on the path of a read or a commit.

**Test.** `OldDirectoryTest.aFileThatIsHalfPutBackCallsNoTokenRevoked` now asks for health too, and failed without the fix. The other three cases have no test of their own.
