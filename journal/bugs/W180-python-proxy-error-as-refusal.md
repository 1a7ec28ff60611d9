# Python took a proxy's 404 for a refusal

## Found by

A model that tested the clients and connectors.

## How it showed

A saved payment's resend met a proxy with no backend, and raised `InvalidError`. Reads did not move to the sound peer.

## Cause

Any foreign status under 500, but 408 and 429, became `InvalidError`. Any JSON in the shape of an error was believed too.

## Fix

An error is a peer's only if its status and code are a pair that docs/http.md lists. Anything else, a peer's own 404 included, is a failure of that address and leaves a write in doubt. So does `timeout`, and a success that cannot be read.

## Cost

A wrong URL takes `retry_for` to fail.

## Tests

`test_a_foreign_reply_is_no_verdict` and `test_a_read_goes_on_after_a_foreign_reply`.
