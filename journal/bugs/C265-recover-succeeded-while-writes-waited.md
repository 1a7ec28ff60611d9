# C265: `recover` exited with 0 while writes still waited

A lead of a model that read the fixes of backups.

**How it shows.** Two members of five are gone, and `recover` gives up one. No node serves until it is run again, but a script would go on.

**Cause.** It only printed a note.

**Fix.** It fails as `unavailable`, with the same advice.

**Test.** `RecoverTest.itFailsWhileWritesStillWait`.
