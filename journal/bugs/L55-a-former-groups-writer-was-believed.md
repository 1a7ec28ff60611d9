# L55: a peer that knew the present group believed a former group's writer

**It is open** for a group that grew under 0.6.0 or earlier, until its database is moved.

Found by the simulation, once a former group's clients lived on: seeds 1,000,009, 11, 30 and 43 of the first 50 with `--growth`.

**How it showed.** A host ran from an image of the time before its group grew. A sound peer acknowledged writes through its transactor, under numbers that were taken, and passed on its conflicts. On the real programs, in one run, it acknowledged two writes that were then lost.

**Cause.** Only the members' replies named their group. [L42](L42-an-old-host-outranked-the-majority.md) took every client of a former group for one that knew no better.

**Fix.** Each reply or refusal of a transactor, relay or indexer ends with the generation on which it rests. A caller whose group has left that behind takes it for no reply. A node states a later generation only once its [check](W261-a-client-asked-once.md) has let it go on.

**Rejected, by reasoning.** Putting it in the greeting: a peer may learn of the present group after it has connected.

**Cost.** One byte in a reply, which 0.5.0 passes over. A relay that reaches no member for 5 s after a change of the group is left by its peers.

**Tests.** `GrowingClusterTest.aFormerGroupsClientsLiveOnAndMisleadNobody`, and `testing/checks/peer_beside_an_old_image.py`.

## If the image runs 0.5.0

Its peer and transactor answer from the image's history, and acknowledge writes that the present group will not have.

**No fix can exist for callers of the image's own peer.** Take two histories. In one, the cluster was switched off when the image was made, and is now switched on. In the other, it grew and was upgraded, and the image now runs with the other hosts out of reach.
The image's processes have the same programs, disks and messages in both. They acknowledge writes in the first, so they do in the second. A later release can change only bytes that the image has replaced, or processes that it does not reach. An HTTP caller runs none of our code.
Only something outside the image, such as a firewall, can stop it. Merging its writes afterwards is no fix either, since their numbers have been given twice.

`PreviousReleaseTest.theImageAcknowledgesNothingToItsOwnClients` pins that, and is expected to fail. It shows that an image with this release does the same.

**Upgraded callers believed it too.** With the real 0.5.0 on the image and the present cluster file, `varve import` exited with 0, and its transaction was later gone. There were two causes.

- A member of 0.5.0 cannot say which nodes it knows of, and was believed. Now the nodes that were added to the caller's file must answer themselves.
- A reply that stated no generation was taken. Once a caller knows that the group has changed, it now refuses such a reply to an import, to `sync`, in the feed and from a relay. `import --finish` uses the connection that has checked the group.

**Rejected, by reasoning.**

- Members could tell callers which transactors have been upgraded. That changes the protocol, and a rollback looks just like an image. It seemed needed only if relays came before transactors, and this release's order is the other way round.
- The importer could look for its last transaction in the present log. That would help no other caller.
- Refusing every reply of 0.5.0 would stop `handover`, `can-lose` and the standby's watch during an upgrade.

**Cost.** One test of a flag for each reply, on the path of reads and commits. In a group that has changed, an upgraded standby follows a writer of 0.5.0 through the log. Upgraded peers and imports need upgraded relays and transactors, and an upgraded relay copies nothing from one of 0.5.0.
While no member is upgraded, an upgraded command needs the storage nodes that were added later. With three members, one node or zone may be down.

**Tests.** In `EarlyReleaseTest`, `norOfOneThatHasGoneBackToAnEarlyRelease` and `aNewClientThatReachesOnlyTheImageDoesNotBelieveIt` failed first, as did the list of those calls in `CallsTest`.
On the real programs, in one run, the first case was `unavailable`, and the import succeeded once the host was upgraded. That run met only the first cause.
A rolling upgrade of a changed group, on three cores at a load average of 140, agreed with its 5,896 writes and 21,768 reads. No call of an upgraded client failed. The check failed all the same, since two queries timed out on a peer of 0.5.0, and no control was run.

**An independent try** agreed that the image's own programs can have no fix. It found a further cost: in a changed group, this release's `backup` and `extract` fail until the writer is upgraded.
That stays, with an upgrade step, since a backup takes its settled date from the writer. By reading, upgraded callers still accept a refusal that names no group.

## The end of it

A group [no longer grows](../growth-limit.md) so far that a former one could run within the promised counts. A database of one or two members moves by backup and restore, and its old image is then another database.
A cluster that grew earlier stays exposed until it is moved, which `varve status` asks for. `testing/checks/moved_database.py` follows the manual, and then starts the image at the new cluster's addresses.

## An all-clear for a past that was not on record

A model that reproduced what the journal admits shrank a group to one under 0.6.0, and grew it to three. `status` said that it needed no move, and one old image then lost a write. `GroupHistory` judged the lists that it had, and 0.6.0 kept only the first and the last change.

Now `status` asks for a move unless each list follows from the one before. A change adds two to the generation. A recovery hides the count, so its list must lie within the one before: members do not return, so no smaller list can lie between those.
`status` also took a cluster file with only founders for proof that nothing had changed, though the file may be old. Now most members must say so, by `logFounding` in their health, or it asks storage.

**Cost.** A group that had three or more changes under 0.6.0 is asked to move, even if each only replaced a member. With storage down, `needsMoving` is null for every cluster.

**Why no more can be done.** The image has the bytes of a cluster of one member that was switched off, and hears nobody. That cluster must take writes when it is switched on, so the image does.
A new release could make every lone member wait for its operator once. But an image has its own programs, and the operator who starts it would give the same word.

**Tests.** Three cases of `GrowthLimitTest` failed first. `regrown_group_loses_writes_after_all_clear.py` shows the advice. `theImageAcknowledgesNothingToItsOwnClients` had been deleted with 0.5.0's protocol. It is back, and is expected to fail.
