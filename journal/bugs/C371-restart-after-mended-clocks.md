# C371: a transactor that restarted after slow clocks were mended could not write for a minute

## Found by

A model that recorded clients under faults.

## How it showed

All clocks were an hour slow for 65 s, and were put right. The transactor restarted, and nothing was saved for 52 s.

## Cause

The members held the step back for its minute of probation. But it only undid a step back, so they said that they doubted no jump, and the new transactor kept its own time.

## Fix

A member says whether its time is far behind its machine's, for any reason. To follow such a step at once was rejected, since the step back may have been the right one.

## Cost

None.

## Tests

`ClockWatchTest.oneThatStartsWhileMendedClocksAreOnProbationTakesTheMembersTime` and `restart_after_mended_clocks_stops_writes.py`.
