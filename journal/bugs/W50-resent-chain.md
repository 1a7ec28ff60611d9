# W50: a chained transaction got a false `lookup` conflict

## Found by

A model that tested the faults which the project's own journal and manual admit.

## How it showed

After A, B with a lookup ref on A's key, and A again, B was refused in about 25 rounds of 60.

## Cause

The writer knew only the last attempt of a key. That one came after B, so B waited for nothing.

## Fix

Each attempt keeps the one before it with its key, and B waits for the newest that came before B. The manual's recipe for an order needed a number that the sender cannot know (a row of W52), and is now a map with only the lookup ref.

## Cost

None seen. Not measured.

## Tests

`PipelineTest.thatOrderHoldsWhenTheEarlierRequestIsSentAgain`. The check `resent_chain`.
