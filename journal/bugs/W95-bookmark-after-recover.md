# W95. After a `recover`, `Connection.bookmark` gave a lost write the new identity

**Found by** a model that tested the fix of W10, which caused it.

**How it showed.** A read as of the bookmark of a lost write gave another's value, and a write that it guarded was saved.

**Cause.** A connection opened the recovered database by itself, and `bookmark` paired any number with the identity of the moment.

**Fix.** That mechanism is deleted. A connection has one identity for life. A recovery closes it, and its calls fail at once with `LOST_HISTORY`.

**Cost.** After any `recover`, an application must connect again.

**Tests.** `RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`; the check `bookmark_after_recover`.
