# C176: a client keeps a recovery that no member saved

## Found by

Seed 251 of the simulation at `1ef1ca33`, which broke `PROGRESS`.

## Cause

The operator went on without a lost member. One survivor's disk was full and the other was killed, so neither confirmed the smaller group, but the operator's client had heard of it.
After a power loss both came back in the old group, and waited for the lost member. The client believes the highest generation that it has heard of. So its status no longer listed
the member to go without, and nothing told the survivors.

Nothing was lost.

## Fix

If the client's group is the start of a recovery that no answering member has, its status gives the group that they do have, as a new process's would.
`recover` works from that status, so it makes every check again, and arrives at the same smaller group.

The first plan was only to tell the members of the group that they lack. That would have given up a member that had come back meanwhile.

## Cost

One more round of probes, in that state alone.

## Limit

By reading, a process that heard of the smaller group waits for it. So if the lost member comes back in place of a second `recover`, that process must be restarted.

## Tests

`RecoveryTest.aRecoveryThatNoMemberSavedCanBeRunAgainByTheSameClient` and `butNotOnceTheMemberIsBack`, in `quorum`.
