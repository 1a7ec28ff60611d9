# C103. While a recovery was unfinished, Java calls ignored their time limits

**Found by** a model that tested the fix of W10, which caused it.

**How it showed.** Three calls with a limit of a second took up to 180 s.

**Cause.** Each in turn tried to open the new database, on the caller's thread, for a minute.

**Fix.** See W95. Such calls fail at once.

**Cost.** As for W95.

**Tests.** `RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`; the check `calls_during_recover`.
