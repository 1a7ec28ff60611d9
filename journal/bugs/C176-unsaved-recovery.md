# C176: a client keeps a recovery that no member saved

Open.

## Found by

Seed 251 of the simulation at `1ef1ca33`, which broke `PROGRESS`.

## Cause

The operator went on without a lost member. One survivor's disk was full and the other was killed, so neither confirmed the smaller group, but the operator's client had heard of it.
After a power loss both came back in the old group, and waited for the lost member. The client believes the highest generation that it has heard of. So its status no longer listed
the member to go without, and nothing told the survivors.

Nothing was lost. By reading, each `varve recover` is a new process and would succeed. That was not tried, nor was a transactor that had heard of the unsaved group.

## Fix

None yet. Running `recover` again should tell the members of any group that they lack, after the same check that nobody is ahead.

## Tests

`RecoveryTest.aRecoveryThatNoMemberSavedCanBeRunAgainByTheSameClient` in `quorum`, which is expected to fail.
