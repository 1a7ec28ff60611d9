# C369: a connection that died in its handshake stopped writes for 20 s

## Found by

A model that recorded clients under faults. Four of five faults that reset connections stopped all commits for 18 to 22 s.

## How it showed

Two log members hung, lost power, and were started again. Writes resumed 15 s after they voted.

## Cause

A caller that awaits the other end's part of a handshake has nothing to send, so TCP never learnt that the connection was gone. Every call to that address queued behind it for the handshake's 20 s.

## Fix

Until a connection is open, the system probes it every second. A machine that has lost it answers with a reset, and one whose node is merely slow acknowledges the probe. This covers the connections for reads too.

The finder proposed a second connection after 2 s. That one can die the same way, and replacing it every 2 s would give a starved node ten times the handshakes.

If a partition begins while the caller's own part is on its way, TCP sends that again at doubling intervals instead. The connection may then go on up to 7 s after the partition ends. That is by reading, and was not tried.

## Cost

A packet a second for each slow handshake. One whose machine answers nothing now ends after 10 s, not 20.

## Tests

`dead_handshake_stops_writes.py`.
