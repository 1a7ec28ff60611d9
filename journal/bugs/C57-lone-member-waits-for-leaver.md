# C57: a lone member waited at every start for a keeper that had been removed

## Found by

A model that tested the fixes of the log.

## How it showed

After `up --storage 4` and three `member remove`, the last member did not vote after a restart. `recover` ended the wait only until the next one.

## Cause

The fix of L1 knew of keepers that had left only from `settings.properties`, and not of founding ones.

## Fix

`member remove` and `replace` tell the members, which keep the name among their incarnations, with a count of zero. `recover` of such a node records the same.

## Cost

A keeper that an earlier release retired may need one `recover`.

## Tests

`GrownGroupTest.aLoneMemberRemembersTheKeepersThatHaveLeftOrBeenGivenUp`. The check `lone_member_waits_for_leaver`.
