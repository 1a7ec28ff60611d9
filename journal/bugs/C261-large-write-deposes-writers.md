# A large write on a slow link was never saved, and deposed the writers

## Found by

A model that tested the core as its users do.

## How it showed

At 50 Mbit/s a write of 15 MB was not saved in 60 s, and the writer was replaced every 2 s.

## Cause

The peer's hails queued behind the request. When they timed out it hung up, and told the standby that the writer was out of reach.

## Fix

A request of over 256 KiB, and every call of an import, takes the second connection that large appends take.

## Cost

One more connection. A small write can overtake a large one, and is then offered twice if it is chained to it. A request must still arrive within half of its timeout, or 5 s.

## Tests

`WriterClientTest.noHailWaitsBehindALargeRequest`, which failed before the fix.

In one run of the finder's script on real processes, the write was saved and no writer was replaced. An import was not tried on a slow link.
