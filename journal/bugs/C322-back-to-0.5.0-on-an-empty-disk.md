# C322: a member that goes back to 0.5.0 on an empty disk is ignored

Found by a model that read the fix of [L53](L53-an-old-image-with-its-own-programs.md), which caused it.

**How it shows.** In a group that has changed, upgraded members refuse its polls, so it counts as down. To go on with a rollback, start it with this release until it votes, and then with 0.5.0.

**Cause.** An empty journal lacks the member's own note, just as an old image does.

**Rejected, by reasoning.** The others could give it the note while it reports that it began empty. But it may have copied a former group's log by then, and a late poll could give the note to an image. Either would turn a stall into a loss.

**Fix.** No member can go back to 0.5.0 beside this release, which [refuses it](../one-release-back.md) and says so. A member of this release on an empty disk still writes the note that 0.6.0 looks for, as `PreviousReleaseTest` checks.
