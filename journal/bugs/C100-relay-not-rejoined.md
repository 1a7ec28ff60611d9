# C100: a peer stayed away from a relay that had mended

## Found by

A model that checked a record of requests against the promises.

## How it showed

A peer left its relay twice in 45 s, and was not back 32 s after every node was sound. The manual says 10 s.

## Cause

A relay that failed a peer again within two minutes rested for up to 82 s, because going back to it too early used to fail reads.

## Fix

Since C25, going back too early only delays reads. So the longer rest is gone, and every rest is 8 s at most.

## Cost

While a relay answers polls and fails reads, its peers go back to it every 4 to 8 s, and their cold reads then wait for up to 2 s, or 3 s if no other relay answers. Reads with a shorter limit fail
in those moments. Not measured on real processes.

## Tests

`DeadlineTest.aPeerIsSoonBackWithARelayThatHasFailedItAgainAndAgain`.
