# C294: a keeper whose disk had lately been full was struck off, and not drained

A lead of a model that read the code, reproduced in the simulation. The check for a last copy still ran, so it cost copies and no data.

**Cause.** For a minute after a refused segment, a disk that had room again counted as broken.

**Fix.** If it was refused for want of room, the keeper reports itself as full for that minute.

**Test.** `SickKeeperTest.oneWhoseDiskWasLatelyFullIsDrainedAndNotStruckOff`, which failed before.
