# W266: a restore on slow clocks gave dropped dates another answer

**Found by** a model that tested the operator's tools. After `restore --as-of` on a machine that was 40 s slow, a date that the backup itself had a transaction for was answered, and not `lost-history`.

**Cause.** The lost dates end at the present, and the restore never held its clocks against the backup's end.

**Fix.** It refuses if they are over 2 s behind that, and otherwise waits. It cannot simply lose the dates up to that end: `--as-of` is also the way back from a parent whose clocks ran a year ahead. Only the operator knows which it is, and says so with `--accept-clock`.

**Limit.** If the clocks are slow but past the backup's end, nothing that a restore is given can show it, and later dates of the parent are not lost.

**Test.** `BackupTest.clocksThatAreBehindTheBackupsEndAreBelievedOnlyIfTheOperatorSaysSo`.
