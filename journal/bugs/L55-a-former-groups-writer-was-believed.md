# L55: a peer that knew the present group believed a former group's writer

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

**A fix can exist for upgraded callers, and is not made.** They believe a reply that states no generation. These were tried with the real 0.5.0 on the image:

| Upgraded caller | Seen |
| --- | --- |
| A write through a peer that knew the present group | Refused, in two runs, but only because 0.5.0 lacks `tx.send` |
| A query on that peer | Refused, in one run. With `sync` it believed the image's t, and failed as `not-ready` |
| `varve import`, with the present cluster file | **Exit 0, with a transaction that only the image held,** in one run |

By reasoning, two steps would close it. Members already note that a transactor and an indexer have been upgraded ([L53](L53-an-old-image-with-its-own-programs.md)), and could tell callers, who would then refuse that transactor's silence about its generation.
A new process would also have to hear from the later storage nodes of its cluster file before it believes one of 0.5.0. Refusing every such reply would break a rolling upgrade, in which relays come before transactors.
Neither step was attempted, since they change the protocol and there was no time to test that under a rolling upgrade.

`EarlyReleaseTest.norOfOneThatHasGoneBackToAnEarlyRelease` pins the first step, and is expected to fail.
