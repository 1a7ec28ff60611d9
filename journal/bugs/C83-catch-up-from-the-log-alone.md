# C83: a first scan caught up from the log alone

## Found by

A model that read the read path.

## How it showed

In a test, a follower that had to reach a committed transaction never did while the log could not give it, although a server had it.

## Cause

Once a transaction was known to be committed, `Follower` asked only the log, which is usually the quickest way.

## Fix

When the log gives nothing, it asks its servers as usual.

## Cost

A follower whose log is a moment behind may wait for one poll of a server. Not measured.

## Tests

`FollowerTest.whatIsKnownToBeCommittedComesFromAServerIfTheLogLacksIt`.
