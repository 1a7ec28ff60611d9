# C251: a process waited for a recovery that no member saved

Admitted in the journal, and listed by a model that read it.

**How it showed.** A process heard of a recovery, every member lost it, and the lost member came back. That process reached no quorum until it was restarted.

**Cause.** A client never went back to an earlier group, nor a process to an earlier era.

**Fix.** One that has not seen a recovery finish goes back once every member of the earlier group says that it votes there. A member that has saved the recovery never does, so one that was given up cannot take clients back alone.
Storage nodes outside the group record a recovery only once it is over, or a quorum has voted in it.

**Cost.** The process starts afresh a second time.

**Test.** `RecoveryTest.aClientThatHeardOfAnUnsavedRecoveryGoesOnOnceTheMemberIsBack`, in `quorum`. The simulation has no eras, so no test shows that second start.
