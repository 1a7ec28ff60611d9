# C334: one lost call held a change of the log group for five minutes

Found by the simulation, and traced by a model that read its failed seeds. Not on the path of a read or a commit.

## How it showed

In 11 of 10,000 seeds at 94398690, the operator's replacement of a node had not finished 30 s after the last fault:
66, 886, 922, 982, 4454, 4481, 6170, 6230, 6863, 7419 and 8708. A log line before each step of `GroupAdmin.change` showed all 11 waiting in `unsoundJournals`.

## Cause

Before a member leaves, those that stay read their journals. Each was asked once, with a limit of five minutes, and every answer was waited for, though one sound journal is enough.
So a lost message, or a member that lost power or was cut off just then, held the command for five minutes. `can-lose` made the same call.

## Fix

`JournalCheck` stops waiting once enough journals are sound: one for a change, a quorum for `can-lose`.
After 3 s, and then after pauses that double, it probes each member that has not answered. One that answers the probe is asked again, and one that does not counts as unsound.
The first call stays open, so a read may still take five minutes. What counts as sound has not changed.

## What was weighed

- A shorter limit would refuse every change while a journal is long.
- Probes alone would miss a message that is lost between two nodes that are up.
- A member could share one read among its callers. That would not help with members of 0.5.0, so the pauses double instead.

## Cost

A read that takes over 3 s is made again beside the first, at most six times in five minutes.

`varve verify` still asks each node once and waits up to five minutes, after which it reports that node.

## Test

In `JournalCheckTest`, three tests failed before the fix: a member that never reads, lost answers, and members that fall silent.
Two more hold that a slow read is waited for, and that damage still refuses the change.
