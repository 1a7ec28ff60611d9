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

## A step past any time seen before

On disk that looks like an outage, after which replies must be erased. Every transactor, standby or not, now reads the members' clocks every 20 s and keeps ten minutes of readings.
Expiry goes by the earliest time that any of them gives, with the timer's count since. So a successor that ran through the step ends no reply early.

## What remains

That attempt does not reach a successor that started after the step. Another was tried, and not kept: a transactor with less than ten minutes of readings gives a whole life to any reply that seems expired.
`andClocksThatWereAlwaysSlow` then passed, but `andAtOnceAfterALongOutage` failed. A value was told again an hour after its refusal, when it must have been erased, and each restart would have kept it longer.

Asking the members' own timers was not tried. It takes a new call at every takeover, and readings in each member.
If they have all restarted too, no fix exists. Every disk and clock is then as after an outage of that length, in which case the reply must be gone.

## Cost

After clocks have stepped either way, or a transactor's timer has stood still, a reply can get up to ten more minutes. Each transactor makes one call to the members every 20 s. Nothing is on the path of a commit.

## Tests

`RefusalsTest.aReplyOutlastsClocksThatWentBackAndWereSetRight` failed before the fix. `andClocksThatWentBackBeforeItsWriterTookOver` and `aReplyIsErasedOnTimeThoughClocksStayBack` are beside it. `andClocksThatWereAlwaysSlow` is expected to fail.
After the first fix, the finder's script passed in one run on real processes.
`andAnyStepThatItsSuccessorRanThrough` fails without the second, which was not run on real processes.

## How it ended

Release 0.7.0 stores no words, so nothing expires, and the transactor no longer reads the members' clocks.
The code and the tests that are named above have gone. See [Refusals without their words](../refusals-without-words.md).
