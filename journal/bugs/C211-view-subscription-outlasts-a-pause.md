# C211: a subscription on a user's view ended in a passing fault

## Found by

Three models, which tested rights, the clients, and a record of calls under faults.

## How it showed

The relay and storage paused for 12 s. The connection's own subscription went on, and the view's ended with `timeout`.

## Cause

Opening the log retried only `not-ready`, and took any other error for a closed connection. On a view it also reads the policy.

## Fix

It retries every passing error, and asks the peer itself whether it has closed.

## Cost

None.

## Tests

`FilteredViewTest.aSubscriptionOutlastsTheEndOfTheLease`.
