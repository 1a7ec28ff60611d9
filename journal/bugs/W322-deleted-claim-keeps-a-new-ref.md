# W322: a transaction that deleted a claim left a new ref to it

## Found by

A model that reproduced what the journal had admitted.

## How it showed

One transaction deleted a claim and added a payment that referred to it, or an exposure. It was saved. The payment pointed to nothing, and the exposure still counted in totals.

## Cause

`Retractions.entities` reads only the facts from before the transaction, and nothing compared the new ones with what it reached.

## Fix

A new fact of an entity that goes, or a new ref to one, is a `contradiction`. That covers components at any depth, and tuples. An amount on the deleted claim would count in totals as an exposure does, so plain values are refused too.
Retracting the new facts silently would have guessed which half the caller meant.

The transaction's own entity may still refer to what it deletes, since that is how a deletion is described.

## Cost

One pass over the net facts, only in a transaction with `db/retractEntity`. Marking an entity as deleted now takes `db/retract` for its attributes, or a second transaction. Datomic accepts all of these, so it is a listed difference.

## Tests

`ComponentTest.nothingNewOutlivesARetractedEntity`, and `testing/checks/deleted_claim_keeps_a_new_ref.py`. The reference database and the model of constraints have the rule too.
