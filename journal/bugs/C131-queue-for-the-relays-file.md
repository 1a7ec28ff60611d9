# C131: a peer on busy cores stopped following for minutes

## Found by

A model that ran `bin/faults failover` on two cores, for C24.

## How it showed

An embedded peer stayed at one transaction for over two minutes while 20,000 more were saved, and hundreds of its reads hung for over a minute. Each of five thread dumps had 600 to 900 threads waiting for one monitor, in `RelayedDb.hearFromFile`, and the last two had the follower among them.

## Cause

Every read looked for news in the relay's file, under that monitor. A monitor wakes one virtual thread at a time, which then waits behind all that are runnable. With thousands of those, the queue grew faster than it moved. No deadline ends such a wait.

## Fix

Whoever finds that another is looking goes on without. Every caller already had to cope with no news.

## Cost

A read that would have waited for that look may now ask its relay. Not measured.

## Tests

`RelayedDbTest`.
