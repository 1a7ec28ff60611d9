# C250: Python raised an `UnknownOutcomeError` that had no key

Found by a model that tried to break the fixes of the clients.

**How it showed.** A keyed write was refused, and the writer froze before the client's inquiry. The manual's handler then died with `AttributeError`.

**Cause.** An inquiry never commits, so the client was not in doubt, and passed on the peer's `unknown-outcome` as it was.

**Fix.** Every `UnknownOutcomeError` that leaves `Write.run` gets the key. It costs nothing.

**Test.** `test_an_unanswered_inquiry_gives_the_key`.
