# C223: reads that came together on an idle peer missed a write that was 300 ms old

## Found by

A model that tested the read path.

## How it showed

Four threads called `db()` on an idle peer beside its relay. In 13 and 25 of 60 rounds, one got a basis without a write that another peer had made 300 ms before.

## Cause

`RelayFollower.glance` noted its time before it had read the file. Other threads took the news for fresh, and neither looked nor waited.

## Fix

The time is noted afterwards. A thread that meets another's look at the file now finds that it has no news, and waits for a poll as a peer with no file does.

## Cost

Such a read waits for a round trip to the relay, and only if its news is over 40 ms old.

## Test

`testing/checks/idle_peer_reads.py`. The simulation runs one thread at a time, so it cannot show this.
