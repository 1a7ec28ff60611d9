# C409: closing a connection gave a listener an Error, and failed ended()

## Found by

A model that tested the clients.

## How it showed

A listener's write got an internal `Error` in about two closes of three. `ended()` of a subscription that was closed just before its connection failed.

## Cause

Listeners and callbacks run in tasks of the host, whose waits throw that `Error` once it is closed. And the subscription read the log once more after it was closed.

## Fix

Subscriptions, the callbacks of writes and the listeners of imports run under `Host.callApplication`, where a wait fails as on any other thread. A subscription that was closed ends with its last number.

## Cost

None.

## Tests

`CallbackTest`, `testing/checks/listener_write_at_close.py` and `subscription_fails_at_an_orderly_close.py`.
