# A forked child hung on a shared Python connection

## Found by

A model that tested the clients and connectors.

## How it showed

Children that were forked while threads used the connection hung in their first call.

## Cause

They inherited a held lock: the session's, or that of `cached_property`.

## Fix

A child gets a new lock, and the bookmark is kept in a plain attribute. A first fix made the fork wait for the lock, and the test showed that a fork could then hang instead.

## Cost

None.

## Tests

`test_a_child_can_call_wherever_a_thread_stood_at_the_fork` forks at each line.
