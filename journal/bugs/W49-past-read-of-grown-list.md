# W49: a read of the past was refused once a list had grown

## Found by

A model that tested long lists.

## How it showed

40 small rows as of t were answered, and after 600,000 more refs on one entity they were `too-large` for good.

## Cause

A giant history is streamed for each visit, and each visit was charged to the read and never given back. An ordinary one is not charged, and later facts decide
which a history is.

## Fix

The list is charged to a part of the allowance, which ends with the visit and does not count towards the read's own limit.

## Cost

Not measured. Each visit still streams the list.

## Tests

`GiantClaimTest.readingItsListAgainAndAgainTakesTheMemoryOfOneRead`, and the check past_read_of_grown_list.
