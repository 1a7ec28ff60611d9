# L53: an old image with the programs of 0.5.0 outranks an upgraded majority
Status: open

Found by a model that tried the fix of [L42](L42-an-old-host-outranked-the-majority.md).

**How it shows.** As L42, if the image runs 0.5.0 and takes writes. The sound members drop an acknowledged transaction.

**Cause.** Only the member that was left behind can hide its journal. One of 0.5.0 adopts the later generation before its first reply, so the others never see that it was behind.

**Remedy, not tried.** Members record who has run a release that hides, as under a further key of the incarnations. If such a member later lacks the call `log.past`, they ignore its reports, refuse its polls and end its incarnation. Readers must pass it over too. A rolling upgrade has to stay possible.

**Rejected, by reasoning.** Probing a member before the first poll, and never telling such a one of the later group. Everybody would ignore its log, but the former group would go on running, and its keeper would keep writing its own list of keepers past the true one.

**Test.** `FormerGroupTest.oneThatHidesNothingOutranksNothing`, which is expected to fail. A stand-in gives that release's answers.
