# C428: writes that only named one entity waited in its line

## Found by

A model that tested the new [admission](../admission.md). No release had it.

## How it showed

Each write made a new claim, and named one policy by a nested map with only its key. With a predicate of 40 ms, 545 of 1,500 were `overloaded`. Four slow ones held up the others for 3 s.

## Cause

`Plan.busiestFamily` took every upsert for a change, so all these writes shared the policy's four places.

## Fix

An upsert counts only if the request asserts something else of that entity. One that repeats an old fact still counts: see [C434](C434-writes-that-repeat-a-fact.md).

## Cost

One more pass over the assertions of a request that lines up. It was not timed.

## Tests

`BackPressureTest.aWriteThatOnlyNamesABusyClaimByItsKeyDoesNotWaitInItsLine` and `shared_entity_refuses_writes.py`.
