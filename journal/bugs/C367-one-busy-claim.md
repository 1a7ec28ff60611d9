# C367: one busy claim held up all other writes

## Found by

A model that tested the limits of writes.

## How it showed

Beside 3,000 notes or 1,000 guarded changes a second on one claim, 36 to 95% of all other writes failed.

## Cause

Each write to the claim spoilt the rehearsals of those behind it. Their turns then caught up with every change since, or walked every component. So a turn cost as much as the queue was long, and that queue was everybody's.

## Fix

Four writes to one family are rehearsed ahead, and the rest wait in a line that refuses only its own. See [Admission](../admission.md).

## Cost

A write that has waited in such a line is planned twice, so its quick functions run once more. Four slow writes to a claim hold up its other writes.

## Tests

`BackPressureTest.aBusyClaimHoldsUpNoOtherAndGetsNoOtherRefused` and `one_claim_holds_up_all_writes.py`.
