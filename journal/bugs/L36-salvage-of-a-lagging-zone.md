# L36: `--salvage` made nothing of a zone that was a little behind

**Found by** a model that tested the operator's tools. It paused one zone's storage node under load, and took its folder just after it woke. 8 of 19 such folders gave no backup.

**Cause.** A salvage was an ordinary backup with another end, so it needed every segment of the newest catalog, and a tail that began where that ended. But a member's catalog, tail and segments each catch up by themselves.

**Fix.** `SalvagedSource` starts from the catalog's stretches that are whole. It goes on through every member's tail and every log segment on the disks, listed or not, until it lacks a transaction. Each block of a stretch carries the tree of all before it, so it needs no catalog or directory. The catalog is cut back to the first runs that are whole, by the code that `restore --as-of` uses. A table of refused keys that has not arrived gives way to those that it was merged from.

The cut stretch is written straight to the backup. Holding it in memory would have been simpler, but one may have 1 GiB.

**Cost.** A salvage reads each segment once more. If an old run is missing, the restored cluster indexes everything after it again.

**Test.** `LostFilesTest.aSurvivorThatLacksAnyJobIsSalvagedAsFarAsItsLogGoes` takes away each run, stretch and directory in turn, and restores the result.
