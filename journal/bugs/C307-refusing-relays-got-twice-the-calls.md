# C307: relays that refused got twice the calls, and their refusal was passed on late

The fix of C221 caused it, and loosened the test that would have shown it.

## Found by

A model that read the changed tests.

## How it showed

With the bounds of 0.5.0 put back, 1,000 reads made 2,351 calls to relays that refused them all, where under 1,300 are allowed. With silent storage, reads of the sixth second timed out, where they must be refused at once.

## Causes

- What storage gave was not in the cache of what relays send. So a read that needed it twice asked the relay again.
- Storage was first asked after 3 s, and counted as jammed only 3 s later.

## Fix

- Before it calls for one history, a peer looks in its own cache of storage, if that is open.
- Storage is jammed when it has no turn free, and has answered nothing since a fetch gave up on it after a second or more.

## Cost

Beside cold relays and silent storage, refusals are passed on once the first read has timed out, which is usually after 5 s in place of 3.

## Tests

Both `refusalsBringFewRetries` tests of `PeerOverloadTest` have the load, moments and bounds of the one in 0.5.0 again, and failed before the fix. With sound storage the sixth second's reads must be answered, not refused, within the same 50 ms. Both also allow only 32 messages to keepers. There were 13 and 27.
