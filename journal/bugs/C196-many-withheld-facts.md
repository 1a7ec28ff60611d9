# C196: one more withholding ended a busy peer

## Found by

A model that tested rights on a cluster.

## How it showed

50,000 facts were withheld, 200 auditors were reading, and an admin withheld three more. The peer ran out of memory.

## Cause

Every call that found the cached policy stale built its own, with all the marks. Each `db/withhold` that named a value read them all too.

## Fix

One caller reads only the changes since the last policy, while the others wait within their own time limits. Marks lie in 256 sorted shards, which successive policies share. At most 200,000 can be withheld. That limit refuses further ones, and does not bind what is stored.
Serving the old policy meanwhile was rejected, since it would show what had just been withheld.

## Cost

The new limit.

## Tests

`PolicyEffortTest.aCrowdReadsThePolicyOnceAndThenOnlyItsChanges` and `thereIsALimitToWhatIsWithheld`.
