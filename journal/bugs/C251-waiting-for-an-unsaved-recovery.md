# C251: a process waits for a recovery that no member saved

Open. Admitted in the journal, and listed by a model that read it.

**How it shows.** A process hears of a recovery, every member loses it, and the lost member comes back. That process reaches no quorum until it is restarted.

**Cause.** A client never goes back to an earlier group.

**Remedy, not tried.** Go back once every member of the earlier group votes in it. That must not let a member that was given up, or a [former group](../former-groups.md), take clients back.

**Test.** `RecoveryTest.aClientThatHeardOfAnUnsavedRecoveryGoesOnOnceTheMemberIsBack`, in `quorum`, which is expected to fail.
