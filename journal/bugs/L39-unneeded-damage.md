# L39: damage in a file that a restore did not need stopped it

**Found by** a model that tested the operator's tools. One bad bit in the piece with transaction 22 put `--as-of 21` out of reach. So did one in the newest manifest, though its copy was sound.

**Cause.** A restore needed the whole backup to be sound, wherever it was to end.

**Fix.** If the check fails and the operator has named an end, the restore goes on with `BackupSource.soundPart`. Its catalog is cut back to before the first damaged run or stretch, and its log goes on from there through every sound piece, as in [L37](L37-restore-ends-early.md). That part is checked in full. Without `--as-of`, the refusal says how far the log is whole. If rights were enabled, log that cannot be read may have withheld something, so `--earlier-rights` is needed too. The manifest was mended with [L35](L35-copy-put-back.md).

**Limit.** A damaged table of refused keys still stops a restore, since it is needed for any moment.

**Cost.** The catalog is cut where a run and a stretch end together, which may be its start. The new cluster indexes the rest again.

**Test.** `LostFilesTest.aDamagedPieceCostsOnlyTheLogFromThereOn`.
