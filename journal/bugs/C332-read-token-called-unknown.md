# `varve transact` called a read token unknown

**Found by** a model that tested the fix of W285, which caused it.

**How it showed.** A valid read token was said to be unknown or revoked.

**Cause.** The JDK drops the body of a 401 to a streamed request, so the command never saw the reason.

**Fix.** It asks `/v1/token` for the role, which costs one call after such a refusal. The command of 0.5.0 still says the wrong words to a newer peer.

**Test.** `ClientTest.aWriteWithAReadTokenNamesItsRole`. With the fix disabled it failed, since the token was called unknown.
