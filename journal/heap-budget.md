# One budget for a heap, and a schema that fits it

## The problem

Legal input ran nodes out of memory under default settings. Each part had a limit, and nobody owned the sum: a peer's
limits added up to over 650 MiB, in a heap of 416.

| Input | Cause |
| --- | --- |
| 3,400 attributes, one a transaction | Every version of the schema kept its own array and map of all attributes |
| 580,000 idents | Each was several objects in two maps. A peer held that twice, and the runs' datoms besides |
| A query during a bulk load | A scan decoded and sorted every unindexed datom of its attribute, at 60 bytes for what took 4 |
| 150 values of 1.45 MB, then a bulk write | Two full caches beside large novelty. G1 also gives each such value 2 MiB |
| An embedded database in 400 MiB | Four roles each sized themselves from the whole heap |

The causes were found by reading the code, and not measured apart. The embedded load died at 605,000 of a million
entities, and now ends in 48 s on a busy shared machine.

## The schema

| Option | Why, or why not |
| --- | --- |
| Lower the limit on idents | Stored databases may be past any lower one |
| Look idents up in the database | Every pull of a ref could then wait for storage, and manifests would still carry them all |
| Persistent maps, one version for each change | A path is copied and kept for each change: about a kilobyte, a million times |
| **One history with a t on each entry** | An earlier version is the same history read at its t. Built |

Idents lie in packed pages at 26 bytes and the name. A run drops its copy once it is folded, and a database takes over the
runs' pages at each root, so there is one copy. A name may have 4,096 characters and be changed for ever, so a count of
entities never bounded memory. The history now has limits of its own, chosen so that it also fits a manifest.

A local cluster took 1,015,680 idents of 29 characters and then attributes up to their limit, refused the next of each
in under 50 ms, and restarted in 11 s with every node alive.

## The budget

| Option | Why, or why not |
| --- | --- |
| Fixed shares that add up | Novelty, a large read and a large request would leave caches nothing, though they seldom meet |
| Follow the heap in use after each collection | It would see every error of estimate. But it acts after the fact, and cannot be simulated |
| **Count what is held, and give caches the rest** | Built, as `HeapBudget`. It replaces the loan from the cache of histories to novelty |

Only the last was built. Caches shrink in proportion to their configured sizes, not to what they hold, so none has to report as
it fills. The price is that an empty cache takes room from a full one. That mattered only for the writer's filters, which
now ask for what they need.

A scan now uses sorted views up to half their cache. Beyond that a long frame is streamed if it is in the scan's order
already, and anything else is sorted in passes. Charging the views to the read was the other way, but it would refuse
a one-row query for as long as a load lasts.

## Still open

- Sieves, read-ahead, manifests, the feed's buffer and an indexer's work are not counted. They have limits of their own, and live in the last quarter.
- Sorting in passes is quadratic. A range of millions of unindexed values can time out.
- The writer's present is counted, but does not shrink. Several large embedded databases in one process can still fill it.

## Bounds beside the budget, in 0.7.0

| What | Bound | Past it |
| --- | --- | --- |
| What reads fetch on the way | 80 MiB, and 26 MiB more for fetches of up to 1 MiB | A read fetches one large entity at a time, and is then `overloaded` |
| Pages of the log over 8 MiB that wait for clients | 80 MiB, so two of the largest transactions | `overloaded` |
| A peer's fetches of the log | One for each 384 MiB of heap, up to eight, and one more beside a slow one | They wait |
| Requests in the writer that hold over 128 KiB of what they read | One at a time, with 128 MiB or an eighth of the heap | `overloaded` |
| Unindexed facts in an import | 3 GiB or a fifth of the heap. The import waits at half | `overloaded` |
| Replies of 1 MiB or more that other nodes have not taken | A quarter of the heap, or one reply | The reply is dropped, and its caller asks again |
| Replies of 2 MiB or more that a storage node is making | A twenty-fourth of the heap, since each is copied several times | They wait for up to 2 s |
| The writer's filters of refused keys | A sixteenth of the heap | They are narrowed, and more keyed writes need a fetch |
| The writer's index of a newly unique attribute | Two of the largest | `overloaded`. In a successor with a smaller heap, writes to it wait while its values are read |
