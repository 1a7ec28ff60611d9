# C150: a log that was shorter than what had been signed was `unavailable`, and not `corrupt`

## Found by

A model that tested the core.

## How it showed

41 transactions were signed, and `recover` went on from 11. Until the log was as long again, checkpoints and exports failed with a passing error that blamed storage.

## Cause

The signer reads the tree up to the largest size ever signed before it compares anything. That read fails in the same way for a lost transaction as for a member that lags.

## Fix

If storage does not show the last signed transaction, the signer asks the transactors for a sync. The writer's answer covers all that it or an earlier writer has sent to the log, and a quorum confirms its epoch after the call.
The signed transaction had committed before the call, so an answer below it proves the loss. With no answer, or a later one, the signer waits for storage as before.

## Tried and failed

[C138](C138-signing-after-a-recovery.md) only added a hint, which is now removed. By reading only: the fork's t does not tell, since a larger checkpoint may have been signed after the recovery.

## Cost

A checkpoint below the largest signed one takes one more read of the log, and a sync of at most 2 s if that read finds nothing. Not measured. While no transactor writes, a shorter log is still `unavailable`. Nothing is signed then.

## Tests

`RecoveryTest.signingSaysHowToGoOnWhetherTheLogIsShorterThanWhatWasSignedOrDiffers` in audit failed first. `aSignerThatReachesOnlyALaggingMemberDoesNotCallTheLogCorrupt` guards the other side. The tester's script passes on a real cluster.
