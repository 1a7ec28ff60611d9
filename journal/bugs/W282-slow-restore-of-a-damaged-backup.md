# W282: a restore of a damaged backup did not check its clocks

**Found by** a model that tested the operator's tools. It is [W266](W266-restore-with-every-clock-slow.md) again, where `--as-of` does without damaged log.

**Cause.** The clocks were held against the end of the sound part.

**Fix.** They are held against the furthest that the backup shows: the manifest's end, or sound log beyond a gap.

**Test.** `LostFilesTest.theClocksAreHeldAgainstLogThatCannotBeRestored`. Both cases failed first.
