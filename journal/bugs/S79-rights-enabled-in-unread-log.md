# S79: a restore of a damaged backup dropped rights without a word

**Found by** a model that tested the operator's tools. Rights had been enabled after the damage, and an old token then read a withheld card number.

**Cause.** Whether a database ever had rights was judged from the log that could be read.

**Fix.** A cluster's access list gains a line before rights can be enabled, and backups now keep that line. A restore that cannot read all the log needs `--earlier-rights`, unless the list shows that there were never any.

**Cost.** It is always needed for such a restore of an embedded database, which has no list, or of an earlier release's backup.

**Test.** `EarlierRightsTest.logThatCannotBeReadMayHaveEnabledRights`.
