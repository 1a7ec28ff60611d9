# W18: a request that a proxy delivered late was saved after its conflict
Status: open

## Found by

A model that tested the log group and the writer.

## How it showed

A payment was told `conflict`. Its cause went, the same bytes came on a new connection, and it was saved.

## Cause

A request was dated by its connection, so a late copy on a new one looked like a request that was sent anew.

## Fix

An HTTP request has an `attempt`, 0 unless given. Beside each refusal of a key, the writer stores the highest attempt that was refused of that very request, and only a higher one commits. If the rules would refuse it again, it gets their refusal, and otherwise the conflict `refused-before`, since the first refusal's particulars no longer hold. Calls from Java and imports cannot be late copies, and need no number. `varve transact` raises it when it is asked to.

Left: the writer remembers 8,192 refusals, which is a number and not a time. A copy that is held up for longer than those take, and that is dated after them, still commits. So does a held request that differs from the one that was refused under its key. Keeping refusals for a stated time at any rate needs a store that grows, such as a chain of refs.

## Tried and failed

At first a stored list took along refusals that the log had not confirmed yet, as it always had. One that rested on transactions which never committed then made a successor refuse a sound request. `FailoverTest` showed it through the call of release 0.2.0. Only confirmed refusals are stored now: `FinalRefusalTest.aRefusalThatRestsOnWhatNeverCommitsBindsNoSuccessor`.

## Cost

An HTTP client that sends a refused request anew under its key must raise `attempt`. Peers use a new call, `tx.relayedOffer`, so transactors are upgraded first. The refs of refusals keep their format and are twice as large, up to 400 KB. Speed was not measured.

## Tests

`FinalRefusalTest.aLateCopyOfARefusedRequestSavesNothingThoughAHigherAttemptDoes` and `LateRequestTest.aCopyThatComesOnANewConnectionSavesNothing`. The check `late_duplicate`. `FinalRefusalTest.aLateCopyIsKnownAfterAnyNumberOfRefusals` shows what is left, and is expected to fail. `LateRequestTest.oneWhoseKeyWasRefusedMeanwhileSavesNothingUntilItIsSentAgain` now gives the attempt, and still demands that the write is saved.
