# C49: smaller admitted faults, and failures that nobody has explained
Status: open

## Found by

The project's own journal and manual admitted them, and a model that tested admitted faults listed them.

## How it showed

Each is a row below. Only the first two were reproduced.

| Fault | Now |
| --- | --- |
| A split query could keep a lane for good | Fixed |
| Mutually recursive rules that are asked backwards are `too-large` | Open. A tree of 600 entities needs over 64 MiB |
| Half a surrogate pair, as `subs` can make, becomes `?` in CSV | Open. UTF-8 has no form for it, so only a refusal could be right |
| A late attempt through a peer of 0.2.0 commits once 8,192 refusals have passed | Open, with W18 |
| A database that 0.3.0 or earlier restored has reused its parent's entity ids | Open, with W12. It is in stored data |
| The parent of a restored database runs on | Dismissed: they are two databases, and `db` tells them apart |
| In an upgrade from 0.2.0, peers refuse exports until an indexer is upgraded | Not tried |
| An indexer retries `corrupt` and `internal` for ever | Open, by reading `Term.retry`. It reports each failure |
| Rebuilding a large run merges all its pieces in one pass | Open, by reading `Rebuilder` |
| Several embedded databases in one process can fill the heap | Open, by reading `NodeConfig.embedded` |
| Small reads in Java are not bounded in number | Not tried |
| Sorting millions of unindexed values is quadratic | Not tried |
| `:limit` on over a million values, or a diff of an unindexed giant, can be refused | Not tried |
| A merge of large runs starts again at each change of indexer | Not tried |
| TLS `close_notify` drops the replies of writes that commit | Not tried |
| `member replace` can start a second process for a node that is just starting | Not tried |
| A killed relay's file can stay in `/dev/shm` | Not tried |
| 25 peers and a relay, all at their limits, need 32.9 GiB | Not tried |
| Reads of 3 to 6 s beside a full storage disk, from C48 | Not traced |
| A writer with a heap of 1 GB ran out of memory just after a takeover, once, in [the record of 0.4.0](../record-27db993.md) | Not traced |
| Seven failures with no located cause: a call of 80 s, a writer's stall of 6 s, short stops of commits, an export that was `too-large` twice, a write of 31 MB on a slow link, slow simulated recoveries, and 130 MiB of a peer's memory | Not tried |

## Cause

A split query's parts hand over their rows after their budgets have closed. If that work fell on a check, the closed budget took a lane, and nobody gave it back.

The cause of the backward recursion was not traced. The likely one is that the plan scans a link for each question before it follows the recursion, which makes a goal for each pair of entities.

## Fix

A closed budget makes no more checks. The other rows are left.

## Cost

None.

## Tests

`BudgetTest`. `BackwardRecursionTest` is expected to fail.
