# A chain got a false and final `lookup` conflict

## Found by

A model that tested the writer.

## How it showed

The first transaction was saved, and the next was told that no entity had its key: behind an admin's change of the schema, after a cut of 4 s, and at a successor that shed part of the chain.

## Cause

The writer guessed whether a key would come back, from the refusal's code and a timer of 3 s.

## Fix

An admin's request is offered once. Each offer lists the named keys that its peer is still sending, and the writer hands it back rather than refuse it. The peer's `Chains` sends it again only behind those. For chains through several peers the writer remembers a returned key for as long as its caller waits, after `overloaded` too. See [one offer](../one-offer.md).

## Cost

A peer walks each request for named keys. The links behind a refused one are offered twice. Behind one that was given up they are `unavailable`, and no longer a conflict.

## Tests

The tests of chains in `OneOfferTest`, and `RandomOffersTest`.

It was [timed together with the other fixes](../cost-of-the-fixes.md).

## What is left

A follower still gets a final `lookup` conflict if it is sent after its first timed out without reaching the writer, and before that one is sent again. The peer has forgotten the key by then, and the writer never saw it. `OneOfferTest.aFollowerSentBetweenItsFirstsTimeoutAndResendIsNotRefusedForGood` shows it, and is expected to fail.
