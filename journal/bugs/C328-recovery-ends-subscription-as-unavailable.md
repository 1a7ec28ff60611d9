# A recovery ended a subscription as `unavailable`

## Found by

A model that tested the clients.

## How it showed

After `varve recover`, `Subscription.ended()` failed with `UNAVAILABLE`, where the manual promises `LOST_HISTORY`. Release 0.5.0 does the same.

## Cause

The recovery closes the connection's host, which fails each of its tasks as `UNAVAILABLE`.

## Fix

The subscription gives that failure the code `LOST_HISTORY` if there has been a recovery. A first attempt did so inside the task, and failed, since the host replaces a task's own error.

An `ImportWriter` on that connection still gives `UNKNOWN_OUTCOME`. That claims nothing false, and its message names the recovery. It was not changed.

## Cost

None. It is not on the path of a read or a commit.

## Tests

`RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh` now checks the code, on real processes, and failed before the fix.
