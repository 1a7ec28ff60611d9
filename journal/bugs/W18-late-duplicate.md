# W18: a request that a proxy delivered late was saved after its conflict

## Found by

A model that tested the log group and the writer.

## How it showed

A payment was told `conflict`. Its cause went, the same bytes came on a new connection, and it was saved.

## Cause

A request was dated by its connection, so a late copy on a new one looked like a request that was sent anew.

## Fix

Refused keys are now [kept for good](../refusals-for-good.md), in segments, and no request is dated by its connection. That costs about 23 bytes a key on each of three keepers, and up to 4 in each transactor's memory.
`FinalRefusalTest.aCopyOnANewConnectionSavesNothingHoweverLongItWasHeldUp` passes. What 8a3900f3 had already forgotten cannot be brought back.

The rest of this page is about the partial fix in 8a3900f3.

## The first fix

An HTTP request has an `attempt`, 0 unless given. Once a key has been refused, only a higher attempt commits. That holds for a changed request too, since one that was held up and one that was mended look alike. Calls from Java and imports cannot be late copies, and need no number. `varve transact` raises it by itself.

`Verdicts` keeps each key's highest refused attempt, and what each request was told, so that a copy is told the same. They are stored before anyone hears of them, compressed, in 32 refs of 256 KiB. A page makes way only when its room is needed, and never within 10 minutes. With no room, a refusal is not given: the answer is `overloaded`, which settles nothing. The last quarter of the room is paced, so that a flood of short refusals slows them and does not stop them. Long ones that do not compress can fill it, and then all are `overloaded` until a page is 10 minutes old. A standby reads the pages ahead of a takeover.

Left: a copy commits if a proxy opens a new connection for it after its refusal has been forgotten, which takes 10 minutes and about 200,000 later refusals. The promise has no such limit.

No fix exists in bounded room. That copy is byte for byte a first request under an unused key, and both come on a new connection. So the writer must tell every key that was ever refused from every other, which takes room that grows with each. Room without a bound needs a new kind of stored data. Refs are in the log members' memory, and in each file of their journals. Only the indexer writes segments, and it deletes those that its catalog does not list. Facts would put refusals into the history that is exported and signed. The other way out is to demand a ticket from every HTTP client, which breaks all of today's.

Two smaller things are beyond it. A refusal whose particulars pass 4 KiB is final, but is not repeated word for word. And what a peer refuses by itself, such as a body that it cannot parse, has no key that the writer hears of.

## Tried and failed

Never letting a page make way does stop the late copy. But once the pages are full, every keyed refusal is `overloaded` for good, so a client can never settle an unknown outcome. Two tests of `FinalRefusalTest` on floods showed that. By reasoning only: a sketch of forgotten keys, of a fixed size, fills up in the same way, and then gives unused keys false conflicts.

At first a stored list took along refusals that the log had not confirmed yet, as it always had. One that rested on transactions which never committed then made a successor refuse a sound request. `FailoverTest` showed it through the call of release 0.2.0. Only confirmed refusals are stored now: `FinalRefusalTest.aRefusalThatRestsOnWhatNeverCommitsBindsNoSuccessor`.

The first fix kept the highest attempt of each request among the last 8,192 refusals. That was three seconds' worth in a flood, did not cover a changed request, and answered a copy with `refused-before`. Those entries are still written and read, so that either release can take over from the other.

## Cost

An HTTP client that uses a refused key again must raise `attempt`. Peers use a new call, `tx.forwardedOffer`, so transactors are upgraded first. A keyed refusal waits for one more write of a ref. Past about 200,000 keyed refusals in 10 minutes, a few hundred a second are given, and the rest are `overloaded`. Once the store has filled, transactors and log members hold up to 10 MiB more, and each journal file of 32 MiB starts with a copy. Speed was not measured.

## Tests

`FinalRefusalTest`, above all `aFloodIsOverloadedBeforeAnyRefusalIsForgottenEarly`, `anotherRequestUnderTheKeyNeedsAHigherAttemptToo` and `aCopyIsToldWhatTheFirstWasThoughTheRulesWouldNowSayOtherwise`. `aCopyOnANewConnectionSavesNothingHoweverLongItWasHeldUp` shows what is left, and is expected to fail. `LateRequestTest`. The check `late_duplicate`. Tests that expected `refused-before` or `unavailable` for a copy now demand the first refusal. The fault harness judges a conflict's value from the first attempt in doubt, since a resend may be told what that one was.
