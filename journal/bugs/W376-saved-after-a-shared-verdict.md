# W376: a payment was saved after a later call had heard a shared verdict

## Found by

A model that tested the fixes of the clients.

## How it showed

Three Python calls had one key and a slow function, while the log stalled. The first was judged, a proxy held the second, and the third heard `cas`. The second then paid.

## Cause

The third queued behind the first and shared its verdict. But the refusal kept its first date, which was older than the second call, so that call [went past it](../settling-a-key.md).

## Fix

A numbered copy hears a slow verdict only if it arrived before the refusal. Every earlier call is then older than that refusal too. A later copy hears `refused-before`.
Dating the refusal anew would not end a higher attempt that is on its way. Taking the next number would, but an HTTP caller's next attempt would then be refused unheard.

## Cost

A resend that arrives while the verdict waits for the log hears `refused-before`, as one a moment later always did.

## Tests

`SlowWorkTest.aCopyThatComesAfterASlowVerdictDoesNotHearIt`, and `testing/checks/shared_verdict_settles_nothing.py`.
