# W279: setting slow clocks right ended fresh replies

## Found by

A model that tried to break the day's fixes.

## How it showed

Every clock went 15 minutes back, and a swap was refused as `cas`. The clocks were set right and the writer restarted. The copy got `refused-before`.

## Cause

Since [C186](C186-refusal-expires-early.md) a reply was dated by the members' clocks, even after they had gone back.

## Fix

It is dated by the latest time that the members have shown its writer, or that the log had settled at its takeover, plus the time since.
Expiry still goes by the members' clocks, and allows no date more than ten minutes and a period. Using the latest time there too would end replies early after clocks had been ahead.

## What remains

If most members' clocks step forward past any time seen before, the next writer ends replies that much sooner. On disk that looks like an outage, after which they must be erased.
Left to try: a standby or a member whose timer ran through the step could tell the two apart.

## Cost

After clocks have gone back, a takeover can give a reply up to ten more minutes.

## Tests

`RefusalsTest.aReplyOutlastsClocksThatWentBackAndWereSetRight` failed before the fix. `andClocksThatWentBackBeforeItsWriterTookOver` and `aReplyIsErasedOnTimeThoughClocksStayBack` are beside it. `andClocksThatWereAlwaysSlow` is expected to fail.
The finder's script passed in one run on real processes.
