# L53: an old image with the programs of 0.5.0 outranks an upgraded majority

Found by a model that tried the fix of [L42](L42-an-old-host-outranked-the-majority.md).

**How it shows.** As L42, if the image runs 0.5.0 and takes writes. The sound members drop an acknowledged transaction.

**Cause.** Only the member that was left behind can hide its journal. One of 0.5.0 adopts the later generation before its first reply, so the others never see that it was behind.

**Fix.** In a group that has changed, members keep two notes for each member among the incarnations, which 0.5.0 stores and spreads unread. Both give the last generation in which it ran a later release.
Everybody passes one on, and only the member's own journal has the other. So a member of 0.5.0 that shows the first without the second is provably on an old disk.

- The others ignore its reports, refuse its polls and end its incarnation. They still tell it of the group, which stops the former one.
- Readers believe a member of 0.5.0 only while it hears from a quorum. The greeting shows its release.
- Once an indexer has been upgraded, members take no write from a node that has gone back to 0.5.0.
- Once upgraded, the member finds the same notes in its journal, and hides it.

**Rejected, by reasoning.**

- Ignoring any member that has gone back: the manual allows that until the indexers are upgraded, and after a second upgrade its journal would look sound.
- Never telling it of the later group: the former group would run on, and new clients would join it.

**Cost.** It counts as down until it is upgraded, so members that have all restarted wait for that. In a changed group, a read from a member of 0.5.0 takes a second call, and each vote carries a few more names.

**Limit.** No later release can change what the image's own programs tell each other. Its peer answers from the image's history until it is restarted.

**Tests.** `FormerGroupTest.oneThatHidesNothingOutranksNothing` failed before. `EarlyReleaseTest` was written with the fix.
With the real 0.5.0 on the image, in one run, the others copied nothing, the old transactor saved nothing more, and after the upgrade the log was the majority's and `verify` passed.
