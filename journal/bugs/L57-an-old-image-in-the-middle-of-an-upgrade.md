# L57: an old image outranks the majority while another member still runs 0.5.0

Admitted as a limit of [L56](L56-an-old-image-after-a-rolling-upgrade.md), and reproduced by a model that fixed storage. **It is open.**

**How it shows.** A grown group is partly upgraded, and the founder's host runs from an image with 0.5.0. An upgraded member then answers the image as a sound member. That is the step by which L56 lost an acknowledged write.

**Cause.** The member of 0.5.0 saved the founder's own note, and gives it back to the image.

**On the real programs,** in one run on very busy cores, writes had not resumed 60 s after the founder was upgraded again. The run ended before it could read the log, so the loss itself was not seen.

**A wrong guess.** Two members of 0.5.0 were expected to settle on the image's log by themselves, which would prove that no fix exists. In one run they served nothing, since restarted members wait for all.

**Built, and failed.** Each ran `EarlyReleaseTest`, `FormerGroupTest` and `GroupChangeTest`.

- Sending -1 in place of the own note. Members store and spread that too, and the test below still failed.
- Keeping the note out of replies, and judging by the greeting. The test below passed, once given an early greeting, and five others failed: a member that went back on its true disk was refused, two members did not vote, and `oneThatHidesNothingOutranksNothing`. The simulation has no greetings, which may explain some.

**Who takes the image's log.** With 0.5.0's own classes in simulation, a member that had missed t = 3 to 5 copied the image's log in three seeds of three, and showed it as its own. No later release can stop that step, so refusing the image alone is no whole fix. Members that had missed nothing kept their logs.

**Rejected, by reasoning.** Copying nothing from a member of 0.5.0: the first to be upgraded could never catch up.

**Test.** `EarlyReleaseTest.anOldImageIsNotAnsweredBesideAMemberThatIsYetToBeUpgraded` is expected to fail. L56's test is its control.
