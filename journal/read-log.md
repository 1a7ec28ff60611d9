# The read log

## The problem

Every write has an author, but nothing said which auditor had looked at which claim. The log had to cover HTTP and the console, and cost a read little.

## Where it lives

Only the last was built.

| Option | Why not |
| --- | --- |
| Transactions in the database | 80,000 reads a second against 3,000 writes, kept for ever, and no reads while the writer is away |
| Segments in storage | Peers may not write them, and any peer may read them |
| Lines in the node's own log | Mixed with everything else, and the console could not search them |
| **Files on each peer, searched through any listed peer** | Chosen |

A search that showed only the peer behind the balancer would have looked complete and not been. So the call asks every listed peer, with the caller's own token, and names
those that do not answer. A page ends at the latest point to which any peer has searched, so that the next page skips nothing.

## What a row holds

The request and its basis, and not the answer. Answers never change, so the two give back exactly what was read. The price is that a search finds a claim only in
requests that name it. The request is written from its parsed fields, so that spaces, escapes or EDN cannot hide a claim's number from a search.

## What it costs

Lines are gathered in memory and written every 100 ms, which a killed peer can lose. A full disk does not stop reads: the gap is counted, and gets a row of its own.

All figures are from a shared 32-core machine at a load of about 60.

| | |
| --- | --- |
| Processor time to log one small pull, writing included, in seven rounds of 500,000 | 1.5 to 1.6 µs |
| A peer's processor time for that pull over HTTP, logged, in six rounds of 60,000 | 23 to 32 µs |
| The same before the log, at another time | 25 to 60 µs, so this comparison shows only the noise |
| A row | 160 bytes |
| A search through 420,000 rows that finds nothing | 0.32 s |
