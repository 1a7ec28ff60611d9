# D5: a lone member with an unreadable sector joined former members on old disks

Admitted as a limit of [L28](L28-destroyed-on-hearsay.md), and listed by a model that read the journal.

**How it showed.** In the simulation, it set its only journal aside, and an operator had to put the file back.

**Cause.** Only the unreadable journal said that it was alone, so it asked others.

**Fix.** A member whose group has shrunk to itself also keeps an empty file, `alone`, which takes no sector of data. With that it gives nothing up, and waits for its disk.

**Test.** `DiskTest.formerMembersOnOldDisksDoNotMisleadALoneMember`. The older test of putting the file back now removes the marker first, as on a disk that 0.5.0 last ran.

**Cost.** One sync of a directory when a group shrinks to one or grows from it.
