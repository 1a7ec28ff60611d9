# C285: a chain of large and small writes was sent over and over

## Found by

A model that tried to break the fixes of writes.

## How it showed

With no fault, a chain of 300 links and 37 MB was sent as 559 MB, and most links timed out. The fix of C261 caused it.

## Cause

Large requests take a second connection, so small links overtook them. The writer handed back the first that did and all behind it, and the same happened a few links on.

## Fix

A link takes the second connection if an unanswered one before it did. One that is to take it waits for the answers to those before it that took the first.

## Cost

A chain waits for one commit where it changes to the second connection. Each offer takes the lock of `Chains` once more.

## Tests

`WriterClientTest.noLinkOfAChainCanOvertakeAnother` and `aLargeLinkWaitsForASmallOneOnTheOtherConnection`. Before the fix each showed a chain on both connections at once. As first written they failed after it too, since they did not count the offer that fetches a ticket.

The finder's script passed in one run on real processes. It sent 12 MB as 12 MB, in 0.6 and 0.4 s.
