# C48: `/health` said 200 while acknowledged transactions were missing

## Found by

A model that tested the disks and checked a record of calls.

## How it showed

After storage restarted, a peer that lacked two old transactions said `ok`, with an age of 0. Apart from that, the manual told an operator to wait for a warm relay during an import, when none warms, and 25 reads took 3 to 6 s beside a full disk.

## Cause

A member told the peer what it knew to be committed. After a restart that is less than was acknowledged, until the members have proved their tails.

## Fix

A member gives the end of the furthest log that it has heard of. A peer forgets an earlier goal when a later one is lower, since an unacknowledged tail may be replaced. The manual says what to wait for during an import.

The slow reads were not traced. They came in two runs whose cores were shared and whose clients stalled too, and the same fault in another run failed none.

## Cost

None. The message keeps its shape.

## Tests

`GlanceTest`.
