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

## After a call has ended

A follower still got its conflict if it was sent after its first had timed out on the way, since the peer had forgotten that key. The writer also forgot a key that it had sent back, once its caller's time was up.

Neither goes by time now. A peer keeps each key that it gave up until a call with it gets a verdict, and its followers are `unavailable` unless it is saved. An inquiry settles nothing.
Past 16,384 such keys the oldest go into a filter of 1 MiB, which can only err towards `unavailable`. The writer keeps a returned key until it comes again, within its term and its room of about 100,000 keys.
Only a key that has been refused before is still let go at its caller's timeout, since that may be a late copy which nobody will send again.

A reader feared that the writer holds a chain until a dead caller's timeout. It must, since it cannot tell a dead peer from one that is cut off. Sending the first again through any peer frees the chain at once.
Links that named each other in a ring did wait for one another until they were all `unavailable`. They are now refused.

Four tests of `OneOfferTest` failed before this: the one that had pinned it, the two named `aFirst...`, and `linksThatNameEachOtherAreRefused`.

It costs a look-up for each named key. If the first was given up by one peer and then refused through another, the former calls its followers `unavailable` until it is sent the first again.

## A key that has reached nobody who is asked

Take two runs. In one, nobody ever sends the key K. In the other, K is on its way: in a client's socket, or in another peer that is cut off. In both, a transaction that names K reaches the writer.
The writer and that transaction's peer have had the same messages in both runs, for as long as the delay lasts, and no delay has a bound. So they answer alike.
In the first run the lookup ref must get its conflict in finite time, as any does that finds nothing. So it gets it in the second too.

That conflict is true: in the one order of requests the follower came first. Asking other peers would not help, since peers are not all listed and a cut-off one does not answer.
Answering `unavailable` for every unsaved key would leave a mistyped key, or the follower of a request that was malformed, with no verdict for ever.

## A new writer, or a peer that has restarted

A process that has just started does not know the keys that were left open before it. `OneOfferTest.norDoesTheLossOfEveryTransactor` and `aFirstThatWasGivenUpHoldsItsChainOnANewPeer` show the follower's conflict, and are expected to fail.

Only a part of this is shown to have no fix. Kill the writer, or the peer, just after K has arrived and before it has stored or sent anything. K's caller has an unknown outcome, and will send K again.
Every disk and every other process is then as in the run where nobody sent K, so the argument above holds. It also holds for a peer that comes back on an empty disk, if K never left it.

It does not cover a writer that has had K for a minute, with a standby. That is now fixed: a standby asks every 2 s for the newest 4,096 keys that were sent back, by the new call `tx.returned`.
On taking over it holds their chains. No release has to be told to it, since a verdict is stored already: it leaves out the keys that have been refused, and a saved key holds nobody up.
A writer of 0.5.0 does not answer, and its successor then starts with none. The call takes the lock of `Returns`, which commits share while any key is out.

`OneOfferTest.norDoesAFailover` failed before this. `aKeyThatWasSettledJustBeforeAFailoverHoldsNobodyUp` has a copy that is out of date. Neither was run on real processes.

The attempt does not reach keys of the last 2 s, those past the 4,096, or a writer that no standby outlives. A key that the filter of refusals mistakes for a refused one is left out too.
Storing each key that is sent back was tried, and not kept. The writer put a mark for it in the journal of refusals, without waiting, and held any follower of a marked key that had no verdict.
`norDoesTheLossOfEveryTransactor` then passed, but eight cases of `FinalRefusalTest` failed: some 24,000 calls that had been told `cas` got `overloaded`. A key is sent back for an old ticket too, so the marks filled the queue that refusals need.
They would also stay for good. A store of their own would still put a write to the log group behind each `overloaded`, just when the writer has to shed work.

In the part that has no fix, only the caller knows that K will come. Two rules would not need to know, and each was rejected:

| Rule | Why not |
| --- | --- |
| Judge a follower only once K is saved or stored as refused | A mistyped key, or a ring, never gets a verdict. That is C286 for every unknown key |
| Refuse K too, with its follower | Any writer could have a sound payment refused by naming its key |

The follower is not saved, order is kept, and it can be sent anew.

## How it ended

Release 0.7.0 has no chains. A lookup ref finds only what was saved before, so this conflict is now the rule, and callers keep an order by waiting or with an import. `PipelineTest.aLookupRefOnAKeySeesOnlyWhatWasSavedBefore` has it.
The code and the tests that are named above have gone. See [Refusals without their words](../refusals-without-words.md).
