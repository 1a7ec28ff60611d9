# W212: a second's failure of the store made `restore` call a sound backup damaged

**Found by** a model that tested Varve against what outside systems document. A store answered with 500 for five seconds, and 16 sound files were named as missing.

**Cause.** `Findings` kept what could not be checked in one list with damage, and each caller took any entry for `corrupt`. One failed read also dropped its page of eight files, which were then missing.

**Fix.** Once a bucket's manifest has been read, its reads are tried again for up to three minutes. Before that they are not, so a wrong name or key fails at once. A read of a backup that still fails ends the check with its own error. So does a file in a folder that cannot be opened. For a cluster the check goes on, and `verify` ends as `unavailable` unless it found damage. A file that was listed and could not be read is not called missing.

**Cost.** None.

**Tests.** `LostFilesTest.aStoreThatFailsIsWaitedForAndNeverCalledDamaged` and `aNodeThatIsDownIsNoDamage`.
