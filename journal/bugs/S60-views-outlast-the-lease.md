# S60: users' views showed a withheld fact past the five minutes

## Found by

Two models: one tested rights on a cluster, and one reproduced what the manual admitted.

## How it showed

An application that restarted while it was cut off showed an auditor a withheld card number. So did one that was cut off before `rights enable`, and any `Database` or log that was simply kept. By reading, so did a machine that had slept.

## Cause

The lease began as fresh when the peer started, and ran on a timer that stops during sleep. It was asked only when a view was made, and only on a peer that had heard of rights. A peer that had not seen an import end always counted as current.

## Fix

`Viewers` takes all rights, under a `PolicyLease` that starts expired and ends by the timer or the wall clock, whichever is first. `ViewRights` renews a kept view's rights, or ends what cannot follow a change. [The lease](../rights-lease.md) has the options.

## Cost

Each read of a view looks at both clocks. A peer that starts with rights enabled serves no view until it has caught up. A stream under a conditional rule ends after five minutes on a database that is being written.

## Tests

`FilteredViewTest`, and `FreshnessTest` of the peer.
