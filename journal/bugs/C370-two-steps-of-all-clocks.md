# C370: two small steps of all clocks stopped writes for minutes

## Found by

A model that recorded clients under faults.

## How it showed

The members and the transactor restarted 60 s slow, were put right, and then stepped ahead by 10 s more. One record saved nothing for 144 s.

## Cause

The members followed the 60 s that undid their step back, and held 10 back. The transactor doubted all 70, and accepted them whole once the members showed over half. The members refuse an instant that is 2 s ahead.

## Fix

A transactor follows a jump exactly as far as the members have. While it holds a step back, and once afterwards, it also compares its time with theirs, and goes back if it is ahead. It did that only at its start.

To compare at all times was rejected: a transactor with the right time would follow members whose clocks had gone back.

## Cost

One more probe of the members every 2 s while a transactor doubts its clock.

## Tests

`ClockWatchTest.aTransactorFollowsAsMuchOfAStepAsTheMembersHave` and the two after it, and `two_clock_steps_stop_writes.py`.
