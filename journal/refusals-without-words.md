# Refusals without their words, and order without chains

## The problem

Release 0.6.0 made two promises on top of the eleven. A copy of a refused request heard the same refusal for ten minutes, and a transaction that named the key of one in flight was applied after it.
A review counted 3,285 lines and 42 bugs in the two, 23 of them wrong answers. Five were still open, each after two to four patches:

| Bug | What was left | Why another patch would not do |
| --- | --- | --- |
| [W257](bugs/W257-refusal-repeated-in-other-words.md) | Words were lost with their writer if no keeper had them | Waiting for keepers turned that into an outage |
| [W258](bugs/W258-refusal-not-repeated-to-another-caller.md), [S104](bugs/S104-a-refusal-outlives-a-withholding.md) | Words were kept from a caller who might hear them, and repeated to one who no longer might | Closing either widened the other |
| [W279](bugs/W279-refusal-expires-when-clocks-are-set.md) | Words expired early after a step of the clocks | On disk that looks like an outage, after which they must be gone |
| [W177](bugs/W177-false-conflicts-in-chains.md) | A follower got a `lookup` conflict | A key that is delayed looks like one that is never sent |

## What a copy is told

Only the last was built. The others lost by reasoning.

| Option | |
| --- | --- |
| Store the code, the reason and the t | A new format, and a caller still has to read the values. A reason can itself tell of what is hidden |
| Judge the copy again, and say `refused-before` only if it would pass | A copy often hears something useful. But its answer changes with the database, and a function that overruns its 30 s runs again for every copy, whose caller times out again |
| **Always `refused-before`** | One rule, with no rights in it. The copy runs no function, and stores nothing |

Finality is untouched: the same keys and attempts are stored, in the same bytes.

A copy's conflict is still noted in the writer's tickets, since it settles Java calls that began after the first refusal. It waits for the refusal that it rests on to be stored.

**Slow verdicts.** A caller whose limit is shorter than the work would never hear why: each attempt would time out, and its resend get `refused-before`. Java's resends already shared a slow verdict while
they waited behind it, in memory. Numbered ones with the same attempt now do too.

**A peer's own resend.** If the writer's reply is lost, the peer asks again, and its caller gets `refused-before` on a first call. The peer may not raise the attempt by itself. Its caller may have given up, and had a conflict through another peer,
and the higher attempt would then commit after that. So the message says that nothing was saved, and which attempt to give. A Java call has no number, and hears its own fault again.

**Sending anew** keeps the key, so it cannot save twice. The Python client did it already. `varve transact` did only for keys that an earlier run might have had, and now does for its own too.
Both stop after five rounds, since behind a proxy that doubles every request no attempt hears why. Both keep their inquiry, without which a writer of 0.6.0 could mislead them during the upgrade. Imports have no attempts.

## What 0.6.0 stored

The journal's batches keep the place of the words, empty and dated 1970, so a standby of 0.6.0 can take over. The writer's sweep already deleted every segment of refusals that it did not list.
It now lists no words, so they go at its first sweep, 2 s into its term, or at a later one if their keeper was down. The secrets go with them, which erases what is encrypted in the refs.
Keepers no longer do that by themselves, so a cluster that is upgraded and never gets a writer keeps them.

Earlier releases stored a `forbidden` that did not bind admins, for peers that offered a request twice. Those keys now bind everybody.

## Chains

A lookup ref waits for nothing. `bin/rivals` was the only driver that chained. It now waits for each claim's last reply, which works with 0.6.0 too, so figures from the old driver do not compare with new ones. `bin/bench` never chained.

## Calls of earlier releases

`tx.offer`, `tx.offerForViewer`, `tx.adminOffer`, `tx.savedKeys` and `tx.returned` went, with the check for nodes that cannot read dates, and the importer's way round a writer that lacks `tx.savedLabels`.
A standby of 0.6.0 still asks `tx.returned`, and does without. `tx.forwardedOffer` stays, since an importer of 0.6.0 has a key refused by it. Two unread fields stay in `tx.send`.

Two things looked like such code and are not. The writer still refuses to enable rights before `varve rights enable` has marked the access list, since peers and restores take an unmarked list to mean that no policy applies.
And `WriteRetry` in the server is about sockets.

## Figures

The main source is 2,150 lines shorter. Nothing was timed. The simulation passed seeds 1 to 460, with 17,541 refused writes delivered again in the last 400.

One trial on real processes began with a cluster of 0.6.0, and upgraded storage, one of two peers and the standby. The writer then changed six times between the releases, four times by a kill and twice by a handover.
Six clients swapped over HTTP meanwhile, a third of their calls with a limit of 15 ms. Each release's `varve import` and `varve transact` ran against each release's writer.

| | Count |
| --- | --- |
| Requests refused | 7,264, of which 1,077 heard only `refused-before` |
| Copies that came once the cause had gone | 3,632. None was saved |
| Sent anew | 908. Each was saved once |
| Keys still refused at the end, each at its own attempt | 6,356 |
| Files of words on the keepers | 3 to 15 under a writer of 0.6.0, and none when counted under the new one, about 10 s into its term or later |

So a caller with a short limit often has to send anew to hear why.

## Checks that are void

`chain_across_a_short_cut` and `chain_behind_schema_change` rest on chains. The simulation's peer of 0.5.0 went with its calls.

The checkers of `testing/promises` and `testing/faults` now judge `refused-before`: some call with that attempt must have had a cause, and nothing earlier may be saved after it.
`COPY_JUDGED` replaces `REFUSAL_DIFFERS` and `REFUSAL_NOT_REPEATED`.
