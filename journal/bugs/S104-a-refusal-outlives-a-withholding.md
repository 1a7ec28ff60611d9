# A caller's own refusal still quotes a value that has been withheld since

**Found by** a model that tested the fix of [S103](S103-refusal-repeated-by-name.md), on real processes. Release 0.5.0 has it too.

**How it shows.** A swap is refused with its `actual`, and that value is then withheld. For ten minutes from the refusal, the same request and key are told it again.
That includes a new token with the first one's name, groups and role, which never heard it. By reading, a narrowed policy is the same case.

**Cause.** `RefusalGuard.told` repeats a caller's own reply without a look at the present rights. Two promises meet here: a copy gets the same refusal, and a refusal quotes no hidden value.

**A failed attempt.** A caller's own reply was judged as another's is. The leak closed. But a withholding from another record then cost the caller their refusal too, and they got `refused-before`.
That would have spread [W258](W258-refusal-not-repeated-to-another-caller.md) to every resend. Only a record of the facts that a refusal quotes would tell the two cases apart, and that changes what is stored.

**Tests.** `FinalRefusalTest.aValueThatHasBeenWithheldSinceIsNotQuotedAgain` is expected to fail. `butOneThatHasNotIs` is the one that the attempt broke.

**How it ended.** Release 0.7.0 repeats no refusal, so there is nothing to quote again. `FinalRefusalTest.aValueThatHasBeenWithheldSinceIsNotQuotedAgain` now passes. The other test has gone. See [Refusals without their words](../refusals-without-words.md).
