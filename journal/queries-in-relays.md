# Queries in the relay

## The problem

A worklist took 6.3 calls, a search by party 3.1, totals 0.8 and a history 1.8. They were 15% of reads and 41% of a relay's work.
Each of 500 peers also loaded and compiled the query engine, and Datalog's median wait had risen by 13 to 20% since 0.4.0.

## The design

The peer sends the query's text, its arguments and its basis. The relay runs it on the same engine, or declines. [The read path](../docs/internals/read-path.md#queries-and-histories) has the limits.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Errors | The relay declines, and the peer finds the error itself | Sending them back. The peer's memory, forks and later names decide some |
| Names given after the basis | The call says up to which t the peer takes them | The relay's own, which would answer where the peer refuses |
| Another release | A number, `QueryProtocol.ENGINE`. `EitherPlaceTest` pins a checksum of 756 outcomes to it. A change that those miss must raise it by hand | A hash of the source, which would send every query back to its peer in every upgrade |
| Another Java or time-zone list | Declined only for queries that call such functions | |
| A query whose data the peer holds | Sent all the same, so it now costs a call | Trying the cache first, which needs the engine in every peer |
| The plan, and which columns hold ids | Worked out when asked for | Sending them always. The plan of the totals is about 800 bytes |

## What each change gains

All figures are from four cores of a crowded machine, with no writes. One peer asks in a loop, and its cache is 300 KB, so it lacks the data.
The store has 8 million facts and 6,000 open claims, and the relay holds every claim. A loop makes calls cheaper than they are at a peer's usual rate, which favours the old way.
**Waits were not timed on a quiet machine, and nothing was run with 500,000 open claims.**

### Running in the relay

One build ran with and without offering its queries, in turn, three times each. The answers' checksums agreed. The relay was still compiling in the first pair.

| For one read | Calls | Peer's thread before, µs | After | Relay before, µs | After |
| --- | --- | --- | --- | --- | --- |
| Worklist | 5.9 to 1 | 538, 444, 554 | 125, 91, 99 | 873, 773, 867 | 1,507, 807, 900 |
| Totals | 0.9 to 1 | 254, 208, 172 | 38, 48, 65 | 173, 100, 73 | 260, 200, 227 |
| By party | 2.7 to 1 | 246, 213, 173 | 36, 39, 50 | 247, 153, 127 | 173, 93, 107 |
| History | 1.75 to 1 | 420, 311, 293 | 152, 105, 135 | 447, 180, 153 | 793, 460, 420 |

Such a peer loads one interface of the query module, and nothing else of it.

**The guess that the relay would gain too was wrong.** Totals and histories cost it over twice as much, since it now unpacks and decodes a family that it used to copy.
A history could instead be one call for the packed family and its transactions' stamps. That was not built.

### Keeping a list's values

Copying first members out of the store was 45% of the relay's time in queries. A worklist reads 125 of them, only to sort by number.
`ListedValues` keeps each such value until its family changes. In turn, a worklist cost the relay 883, 920 and 865 µs without it, and 480, 545 and 978 with it.
In that last run the unchanged peer also took twice as long. There were no writes, so every value was found. It may take 1/32 of the heap.

### Keeping plans

Parsing and typing were kept already. Choosing steps was 10% of a warm query, and half of that was estimates. A choice that rests on no estimate is now kept.
The others are made again, because a plan that suits a rare status may be a thousand times too slow for a common one. These are warm queries in one process, in µs:

| | 0.4.0 | Before | Plans kept |
| --- | --- | --- | --- |
| Worklist | 108, 87, 102 | 113, 105, 106 | 111, 93, 110 |
| Totals | 26.7, 22.2, 26.4 | 31.0, 26.2, 28.9 | 26.6, 23.1, 25.8 |
| By party | 25.0, 18.5, 22.8 | 26.2, 21.2, 25.7 | 23.8, 18.5, 21.0 |

The worklist also hashed its rows to merge some, though all came from one argument. That was 5% of the profile, and is now skipped. It was not timed again.

### Deleting calls

These ran in the peer, on 10 million facts with 1,000 open claims, and a relay's cache of 40 MB. Cells are waits in ms. The last column is one run.

| | Both calls | No call for sieves | None for single values either |
| --- | --- | --- | --- |
| An adjuster's closed claims, counted | 3.9, 5.5, 3.5 | 2.9, 3.2, 1.9 | |
| A streamed worklist | 11, 16, 17 | 12, 17, 14 | 24 |
| An adjuster's claims, two values each | 55, 60, 48 | 77, 65, 49 | 74 |
| Payments by status | 199, 147, 178 | 235, 157, 184 | 256 |
| Thirty `pullMany` of 40 claims | 28, 28, 34 | 44, 20, 26 | 100 |
| `pullMany` of 2,000 | 32, 29, 31 | 31, 30, 28 | 136 |
| Every claim, pulled | 391, 267, 357 | 391, 309, 235 | 1,009 |

The call for sieves is gone. Only the first two rows used it, so the others show the noise. A peer that tests 512 entities or more now opens the runs, as for a scan.

**The call for single values stays.** Pulls of lists use it too, and took about three times as long [without it](experiments/no-value-calls/README.md).

A peer of `8a3900f3` made these reads beside a relay that lacked the call. It read storage, and its answers' checksums were the same.
