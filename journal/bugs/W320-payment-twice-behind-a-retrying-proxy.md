# W320: behind a proxy that retries, Python called a saved payment unsaved

## Found by

A model that tested the clients.

## How it showed

A peer died just after a write was logged, and nginx passed the request to another, which said 503. Python raised `UnavailableError` with no key, and the job paid twice.

## Cause

The client took the answer to the last delivery for the outcome of all.

## Fix

Once a copy has left the process, a 503 leaves the write in doubt. Every error of `transact` has its key. [The manual](../settling-a-key.md#what-no-server-can-do) no longer says more of a 503 than a peer can know.

## Cost

An outage or an overload is now an `UnknownOutcomeError`, unless no peer took the connection.

## Tests

`test_an_outage_after_a_lost_reply_settles_nothing`, `test_every_failure_of_a_write_has_its_key`, and `testing/checks/payment_twice_behind_a_retrying_proxy.py`.
