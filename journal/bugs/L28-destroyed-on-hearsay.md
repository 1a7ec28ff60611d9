# L28: a member and a keeper destroyed data on the word of stale nodes

Found by a model that read what [L25](L25-a-lone-member-could-not-read-its-group.md) and [L21](L21-stale-collector.md) had left. Both were then reproduced in the simulation.

## The lone member

**Cause.** A member that cannot read its group asks the others whether it is alone. Any answer counted: that of a former member on an empty disk, on an old disk, or still reading its disk. It then cut or deleted its only journal.

**Fix.**

- Only a node that has read a state in its own journal is a witness. That ends the first and the third case: the member waits, and comes back with its sector.
- Old disks cannot be told from right ones. A group of three that restarts with one bad sector looks just like a lone member whose two former members are back on old disks, and the first must recover unattended. So a member no longer cuts a file that it cannot read. It goes on from a copy, and keeps the original as `*.given-up` (`GivenUp`).
- The copy itself records that its end is lost. Before, a crash between the cut and the next state would have made the loss look like a torn write.
- Files that are set aside no longer replace earlier ones of the same number.

**Rejected, by reasoning.** Counting only voters: after a restart of all, nobody votes until this member answers. Setting the whole journal aside: two members that are damaged in different files could not heal each other.

**Limit.** With most of a former group running on old disks, the member still joins them, and an operator must put its file back. That is beyond the counts in promises.md.

**Cost.** Room for one more file of 32 MiB, until an operator deletes it. A member of an earlier release that cannot open its journal is no witness. Members of which none can read anything now wait for their disks, where they gave everything up. So `anEndThatNoMemberCanReadIsNotTakenForATornWrite` failed with its 20 transactions, and now writes 100.

**Tests.** In `DiskTest`, `formerMembersThatKnowNothingDoNotMisleadALoneMember` and `aLoneMemberThatOldDisksMisleadKeepsItsJournal` failed first.

## The keeper

**Cause.** Before a deletion it peeked at the log group for the era, and went on if nobody answered.

**Fix.** It deletes stretches of the sealed log, and refusals, only after a quorum has confirmed the era. Runs can be made again, and keep the old rule, since deleting them is what frees full disks.

**Cost.** One quorum read for each such deletion. Dead stretches stay while no quorum votes.

**Test.** `aKeeperThatMissedARecoveryKeepsItsCopyOfTheLog`, in audit's `RecoveryTest`, failed first.
