# W36: one call voided a claim, another raised its payment, and both committed

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

The claim was gone, and a payment of 650 stayed with no parent.

## Cause

What `db/retractEntity` reached beyond the entity named was marked as lying in no call, so that two retractions could meet on one ref.

## Fix

Every retraction keeps its call, and says whether it came by its entity or by its target. Only that pair is excused. `Retractions` now has this expansion.

## Cost

Such transactions are refused. Speed was not measured.

## Tests

`ExtensionTest.aCallThatRetractsAnEntityConflictsWithOneThatChangesWhatThatReaches`. The check `calls_on_a_part`.
