# W107: an import that was interrupted or closed had saved more than its error allowed

## Found by

A model that tested the clients.

## How it showed

`importAll` failed with `TIMEOUT` or `UNAVAILABLE`, having reported 3 transactions, and the log held 6.

## Cause

Only the wait for a reply turned an interrupt into `UNKNOWN_OUTCOME`. The waits for items, and the pauses between tries, threw the host's own error.

## Fix

Once sending has begun, every such error is `UNKNOWN_OUTCOME`, in one place. An item's own error is thrown as before, when all before it are acknowledged.

## Cost

None.

## Tests

`ImportTest.oneThatIsCutShortWhileItMakesItemsHasAnUnknownOutcome`; the check `interrupted_import`.
