# W319: a held-up Python call committed after another call's conflict

## Found by

A model that tested the clients.

## How it showed

Two workers had one key. The second heard `ConflictError` while the first one's request was held up. The first then paid.

## Cause

Python and `varve transact` answered every `refused-before` by sending the request anew.

## Fix

They go only past a refusal that is [older than the call](../settling-a-key.md).

## Cost

See that page.

## Tests

`test_a_call_that_is_held_up_ends_at_another_calls_conflict`, `AttemptsTest`, `FinalRefusalTest.aRefusalIsNeverDatedEarlierOrLaterThanItCame`, `testing/checks/python_call_commits_after_a_conflict.py` and `shared_keys.py`.
