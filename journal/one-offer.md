# One offer for each request

## The problem

The writer inferred what a refusal meant from its code. `forbidden` was both a verdict and the first of an admin's two offers. Slow work belonged to one sending,
and a timer guessed whether a chain's first would come back. That gave W167, W175, W177, W178, C199, C200 and C228.

## An admin's token

| Option | Why not, or why |
| --- | --- |
| Two offers, with the first marked as provisional | A slow first offer outlasts its caller, so nobody makes the second |
| The token first, checked on arrival | Each admin's write costs a call to the log group, and the default token is an admin's |
| The token first, checked when the rules say `forbidden` | Chosen. The attempt keeps its place and its plan, and goes through the serial stage once more |

The old calls keep their meaning, since a verdict that bound admins there would lock out those behind peers of 0.5.0.

## Slow work

The serial stage throws `NotPrepared` for an unchecked token, a missing survey, or a slow refusal whose reads have changed. The attempt is prepared again on the database of that turn.
A refusal from that second preparation stands without a check of its reads. It changes nothing, and that database came after the request's arrival, so it has its place in the one order.
Checking again could go on for ever, since a function that reads without end keeps no record of its reads.

Quick refusals still run in the serial stage. In an import most functions fail ahead of their turn, and holding the import for each would cost more than it saves.

## Chains

The peer lists in each offer the named keys that it is still sending, and the writer gives no verdict while one is unsaved.
`RandomOffersTest` refuted two first versions:

1. The writer refused a follower as soon as it had refused the one before. But that answer could be lost. A Java caller then sent the first anew and it was saved, beside a follower that was refused for good.
   Now the peer must have heard a refusal in the chain first. Waiting for each link's own would drain a refused chain at one round trip a link.
2. `overloaded` counted as a return only if the peer would resend it. But a loader sends the next link before it has read that answer, and then sends the first again. Now it always counts.

A peer knows nothing of a call that has ended. So a follower that is sent after its first has timed out on the way, and before that is sent again, still gets its conflict.
