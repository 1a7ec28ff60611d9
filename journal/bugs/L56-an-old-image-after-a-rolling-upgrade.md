# L56: after a rolling upgrade, an old image still outranked the majority

Found by a model that tried the fix of [L53](L53-an-old-image-with-its-own-programs.md).

**How it showed.** A group grew under 0.5.0, and was upgraded one node at a time. The founder's host then ran from an image with 0.5.0. The sound members took its log, an acknowledged write was lost, and writes did not resume.

**Cause.** L53's fix needs one note to be only in its member's own journal. Members that still ran 0.5.0 saved the others' notes, and went on spreading them once they were upgraded. So the image was given the note that it had to lack.

**Fix.** A member drops the others' own notes when it opens its journal.

**Cost.** None beyond L53's.

**Limit.** While another member still runs 0.5.0, it can give the image that note: see [L57](L57-an-old-image-in-the-middle-of-an-upgrade.md).

**Test.** `EarlyReleaseTest.anOldImageIsNotAnsweredAndGivesUpItsLogOnceUpgraded` has a rolling upgrade too, and failed before. The first case then held with the real 0.5.0, in one run.
