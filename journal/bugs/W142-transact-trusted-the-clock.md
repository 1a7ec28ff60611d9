# W142: a held request could commit after `varve transact` had said `conflict`

## Cause

The command gave the time as its attempt (W62). A run whose clock was behind an earlier run's settled only lower attempts.

## Fix

After a refusal it asks for the highest refused attempt, by sending attempt -1, which never commits. Then it sends one higher. No run goes further than that, so this verdict settles them all.
The answer to -1 waits until what it reports is stored. Otherwise a successor could know of fewer attempts than a run had been told.

## Cost

A refused transaction with a key is sent three times, where it was sent twice. A request of the earlier release's command that is still held up has a far higher attempt, and only that command's refusal settles it.

## Tests

`CommandsTest.aRefusalThatTransactReportsIsFinalWhateverTheClockSays`, and `FinalRefusalTest.anInquiryGivesTheHighestRefusedAttemptAndChangesNothing`.
