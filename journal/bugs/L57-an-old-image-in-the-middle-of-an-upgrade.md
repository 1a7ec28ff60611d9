# L57: an old image outranks the majority while another member still runs 0.5.0

Admitted as a limit of [L56](L56-an-old-image-after-a-rolling-upgrade.md), and reproduced by a model that fixed storage.

**How it shows.** A grown group is partly upgraded, and the founder's host runs from an image with 0.5.0. An upgraded member then answers the image as a sound member. That is the step by which L56 lost an acknowledged write.

**Cause.** The member of 0.5.0 saved the founder's own note, and gives it back to the image.

**On the real programs,** in one run on very busy cores, writes had not resumed 60 s after the founder was upgraded again. The run ended before it could read the log, so the loss itself was not seen.

**A wrong guess.** Two members of 0.5.0 were expected to settle on the image's log by themselves, which would prove that no fix exists. In one run they served nothing, since restarted members wait for all.

**Built, and failed.** Each ran `EarlyReleaseTest`, `FormerGroupTest` and `GroupChangeTest`.

- Sending -1 in place of the own note. Members store and spread that too, and the test below still failed.
- Keeping the note out of replies, and judging by the greeting. The test below passed, once given an early greeting, and five others failed: a member that went back on its true disk was refused, two members did not vote, and `oneThatHidesNothingOutranksNothing`. The simulation has no greetings, which may explain some.

**Who takes the image's log.** With 0.5.0's own classes in simulation, a member that had missed t = 3 to 5 copied the image's log in three seeds of three, and showed it as its own. No later release can stop that step, so refusing the image alone is no whole fix. Members that had missed nothing kept their logs.

**Two more attempts, with both releases in one simulation.** A second class loader gave members the log and storage classes of 0.5.0. A group grew from one member to three under that release, and saved t = 3 to 5.
Some members were upgraded. The founder then ran from its image with 0.5.0, saved its own t = 3 to 9, and met the others. Last, all were upgraded and the log was read. Each case had ten seeds, and all ten agreed.

- *Hide* keeps the own note out of stamps. In its place goes the present incarnation, which no process of 0.5.0 can have, so it needs no greeting.
- *Raise* has an upgraded member add one to the count of recoveries, within the era, once it hears every member vote. By 0.5.0's own rules, members then ignore the image, and it sets its log aside.

| Case | As released | Hide | Raise |
| --- | --- | --- | --- |
| No image; all are upgraded, go back in turn and are upgraded again | Kept | Kept | Kept |
| All three are upgraded, and the image has trimmed its log | Kept | Kept | Kept |
| The founder and one other are, and it has trimmed | **Lost** | **Lost** | Kept |
| The same, and it has not trimmed | No writes | Kept | Kept |
| Only one other is, and it has trimmed | **Lost** | **Lost** | Kept |
| The image runs before any is upgraded, and has trimmed | **Lost** | **Lost** | **Lost** |
| No image; a member dies as the first upgraded one begins to vote | Writes go on | Writes go on | **No writes** in 60 s. They resume if it returns |
| No image; the writer during that upgrade | Goes on | Goes on | **Fenced**, and no quorum votes for 49 to 101 ms |

So the loss itself has now been seen, and needs no member that lags. Where writes had stopped and nothing was lost, emptying the founder's disk brought them back with the true log.

Hide was dropped since the loss stays. Raise is the only step found that makes a member of 0.5.0 ignore the image, and was dropped for its price. Such a member stops voting when the count rises, and sets its true log aside if a voter tells it first.
So all must stop together, and then wait for all. Every grown cluster would risk an outage from one failure, to guard against an old image during the upgrade.
By reading, it would also turn off the guards that rest on `Group.hasChanged`, and one comparison of `verify` that a recovered database skips.

**Rejected, by reasoning.** Copying nothing from a member of 0.5.0: the first to be upgraded could never catch up.

**Fix.** Nodes [no longer speak to 0.5.0](../one-release-back.md), so no member of it shares a group with one of this release. An older cluster upgrades with every node stopped. `GreetingTest` has the refusal.
