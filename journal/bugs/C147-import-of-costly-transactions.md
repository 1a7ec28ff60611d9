# C147: an import of costly transactions saved next to nothing, or gave up while it was saving

## Found by
A model that tested transaction functions. The second JVM (C93) brought plain functions within its reach.

## How it showed
Of 4,000 calls of a function that makes 200 reads, 31 were saved when the import gave up after 204 s. With a slow `db/ensure`
in place of the function, it gave up with 1,178 saved and none reported.

## Cause
An importer's call held up to 4,096 transactions whatever they cost, had 20 s, and was answered only as a whole. The next session sent the same call again.
The writer went on preparing the slices of ended sessions, beside those of the new one.

## Fix
After a call has failed, the importer sends at most 16 transactions at a time. That doubles with each answer that comes within 4 s, and
only such answers widen the window. The writer prepares nothing more for a session that has ended.

## Cost
After a failover or an `overloaded`, an import takes 8 to 12 round trips to reach full calls again. A costly import loses its first 20 s.

It is still slow, since each read of a function is a round trip: that import took 311 s on four busy cores, where the release before C93 took 8 s.

## Tests
`ImportTest.oneWhoseFullCallWouldTakeMinutesGoesOnInSmallerOnes`.
