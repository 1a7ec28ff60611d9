# L46: a backup shipped no log while a table of refused keys had no copy

**Found by** a model that read the fix of [W222](W222-log-before-its-refusals.md). A test then showed it: every shipment failed, so a disaster would have lost all that was acknowledged since.

**Cause.** Refusals are copied before the log that follows them, and a table that could not be read failed the whole step.

**Fix.** The log is shipped all the same, after a manifest that says what it lacks. `verify --backup` then fails, and so does `restore` without `--as-of`. The next shipment that can read every table clears that.

**Cost.** Each shipment waits for the failed read meanwhile. A backup without `--follow` still fails, since it could not copy everything.

**Test.** `LostFilesTest.logIsShippedWhileATableOfRefusedKeysHasNoCopy`.
