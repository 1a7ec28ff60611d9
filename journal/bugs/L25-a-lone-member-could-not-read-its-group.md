# L25. A lone member that could not read its group cut its only journal

**Found by** a model that tested earlier fixes.

**How it showed.** A member was alone after `member replace` or `member remove`. It started while the first sector of its journal was unreadable for 14 s. After 5 s it cut the whole file, and waited for retired nodes.

**Cause.** The fix of L22 went by the last group that could be read, or else the founding one. So it took "I cannot read my group" for "I am not alone". For the same reason, a lone founder whose group had grown never mended such a sector.

**Fix.** A node goes by its journal only if the last entry can be read, and shows that no state is missing. Otherwise it asks the other storage nodes (`OtherCopies`). It gives bytes up only once those that have not answered, itself included, are no majority of the newest group that it has heard of.

**Failed attempts.** None. Setting the file aside was rejected, since a lone member would not come back by itself.

**Cost.** Such a member mends a second later, and waits until half of the group answers.

**Limit.** It believes the answers. It can still be misled if former members run and all that answer name an old group: on an old or empty disk, after `recover` gave them up, or before they have read their own journals.

**Tests.** `DiskTest.norDoesALoneMemberThatCannotReadItsGroup` and `aMemberOfAGrownGroupThatCannotReadItsGroupMendsAndVotes`.
