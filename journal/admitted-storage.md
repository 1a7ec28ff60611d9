# What the manual admitted of storage

A model listed the shortfalls that the manual and the journal of 0.5.0 stated. This is what became of each.

| Row | Shortfall | Outcome |
| --- | --- | --- |
| D3 | `recover` beside an old disk loses transactions | No fix exists: [D3](bugs/D3-recover-beside-an-old-disk.md) |
| D5 | A lone member sets its only journal aside | Fixed: [D5](bugs/D5-a-lone-member-joined-old-disks.md) |
| D6 | A second `create` repeats an identity | Fixed: [W225](bugs/W225-a-second-database-with-one-identity.md) and [W248](bugs/W248-a-peer-mixes-two-creations.md) |
| A8 | Most clocks are fast for a while | Fixed: [W173](bugs/W173-a-lasting-jump-dated-writes-ahead.md), [W237](bugs/W237-small-steps-of-the-clocks.md) and [W262](bugs/W262-an-old-step-back-excused-a-jump.md) |
| A8 | Most clocks are fast from boot, or are slewed | No fix exists. The first gives the nodes the same readings as a long shutdown. A slew moves their timers too |
| H1 | With one member down, a restart of another stops writes | No fix exists: [H1](bugs/H1-a-restart-while-a-zone-is-down.md) |
| H11 | A process waits for a recovery that nobody saved | Fixed: [C251](bugs/C251-waiting-for-an-unsaved-recovery.md) |
| H16 | With many idents, a new indexer needs old runs | Fixed: [C252](bugs/C252-a-large-schema-needs-old-runs.md) |
| H19 | Nine failures have no proved cause | Neither fixed nor disproved. [None was reproduced](unexplained-failures.md), and this round did not try again. [C184](bugs/C184-repairs-starve.md) could explain the wait for storage, but no log shows that |

## What 0.7.0's journal admitted

These were judged by reading, and nothing was run.

| Shortfall | Outcome |
| --- | --- |
| A salvage forgets forks that no catalog or memo has ([L49](bugs/L49-salvage-of-a-damaged-journal.md)) | No fix exists for stored data. A fork's lost dates are recorded nowhere else, since segments' names show only that an era began. The salvage says so, and `restore` refuses if later ids show a forgotten recovery |
| A node that is lost within 2 s of an import's end brings the database back importing ([W254](bugs/W254-salvage-ends-an-import.md)) | No bug. Every journal is then lost, and the end of the import with them, like any last change. The salvage says that it ends there, and `import --finish` can be run again |
| Checks read the cache for Btrfs's inline files, mapped pages and perhaps ZFS ([L61](bugs/L61-direct-reads-from-the-cache.md)) | Not fixed. No call passes those caches. What is left to try is to pad every small file past 4 KiB, which changes the format of each and mends only Btrfs |

## Leads that got no number

- `BlockServer.awaitRoom` holds a disk thread, for at most 2 s and only for a block of 2 MiB or more. This rests on reading, and is not changed.
- A Java application once printed nothing for 20 s after a pause through a change of the group. It was not traced.
- `recover` once failed with "knows that the access list has changed", before the fix of C299. After that fix it was tried once on the real programs: one member on an old disk, one that had missed three new tokens, and a keeper, a transactor and a peer that had stayed up. It succeeded, and writes resumed at once.
