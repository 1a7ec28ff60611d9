# C13: one large transaction stalled readers, or the writer, on a slow link

## Found by

A model that tested under stress.

## How it showed

At 100 Mbit/s, a relay and its peer never got past a transaction of 31 MB. One of 16 MB had the transactors take over from each other for as long as it was resent.

## Cause

Calls had fixed time limits, and only a whole message counted as a sign of life. The lease's beats waited behind the append on one connection.

## Fix

A call does not time out, and its connection is not called silent, while a message of over 2 MiB from that node is arriving, for up to two minutes. The writer sends a record
of that size on a second connection, and gives it a further second for each 4 MB of all its copies. Readers still hedge a transfer that is moving, so they may fetch it several times.

## Cost

Calls behind a large reply can outlast their time limits. A writer holds a second connection to each member once it has sent a large record. Speed was not measured.

## Tests

`SlowLinkTest`, `LogTest.aWriterOutlastsALargeRecordThatIsSlowToArrive`. The checks `slow_link_reader` and `slow_link_writer`.
