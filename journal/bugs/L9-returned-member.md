# L9: the member that `recover` gave up woke, and later writes were lost

## Found by

A model that tested admitted faults.

## How it showed

A frozen member was given up, and its transactions 2 to 7 with it. When it woke, readers and the indexer took those for the new 2 to 7. Acknowledged writes were lost, and `verify` passed.

## Cause

`recover` only told the others not to wait. The node stayed a member, and a reader takes committed data from any one member.

## Fix

`recover` gives the others a group without that node. The high half of a generation now counts recoveries, so the new one is past any that
only the lost node knew. A member that adopts it skips 1,000 epochs in the same entry of its journal, and starts a new incarnation: it votes once it has caught up
with every member that is left. Readers pass over answers from before a recovery, and members drop such reports and copies. A member that
wakes no longer counts reports from before its pause, so a new reader's first question goes on to the others, and teaches it the group.

The catalog may go back too, and the lost node keeps its segments. So an indexer's epoch jumps after a recovery, and no name is used twice.
The node cannot join again with its disk. `member replace` still gives its heir a place in the log.

A new reader that reaches the lost node and no other member cannot learn of the recovery. A listed node then serves nobody, since it hears no voting majority.
An application's peer may read what was given up, until the node is stopped or replaced. What becomes of the lost numbers is W10.

## Cost

`recover` is refused unless most members answer. A generation is no longer twice the version of its ref, so after a recovery the `member` commands of
earlier releases fail. No message or file changes its layout.

## Tests

`RecoveryTest`. The checks `returned_member` and `returned_member_loses_writes`.
