# Two of three members that start on empty folders make the third's stale log the truth

## Found by

A model that tested the fixes of the commands.

## How it showed

storage-3 missed 50 writes. The other two were started with their disks not mounted, and all were stopped again. A backup then ended at t = 1 of 51,
with exit 0.

## Cause

It is not in the backup. Once all three have heard each other they meet the restart rule, copy the stale log and vote, as their logs show. The running
cluster would go on from t = 1 too.

## Fix

A journal that begins empty records the loss of everything, as a part of its `Damage`, until the member votes. The restart rule counts it like lost
promises, and so does the backup of a stopped cluster. Only founders of whom none holds anything are exempt. A change of the group tells each newcomer
that nothing rests on it. Members that wait for this reason show as damaged, and `recover` is the way on. A lone member of a group that has ever
changed no longer votes on an empty folder either.

## Tried and failed

Counting a member with no records as lost in `StoppedLog`. By then they have copied the stale log.

## Cost

Writes wait for the disks or an operator where they went on with a loss. One more call for each node that joins. The journal's format is the same.

## Tests

`RestartTest`: `twoEmptyDisksDoNotMakeALaggingLogTheTruth`, `anOperatorGivesUpWhatTwoEmptyDisksHeld`, `aLoneMemberThatOnceHadOthersDoesNotVoteEmpty`.
`MembershipSimulationTest.aMajorityThatStartsWithoutItsDisksLosesNothing`. The check `backup_after_empty_start`.
`PlantedFaultTest` had caught syncs that do nothing through this very bug. They now stall the run, and those that work for half a second break an invariant.
