# SQL's memory, and its windows

Any reader could end a peer in four ways (C381 to C384), and a moving sum could not be stopped (C387).
SQL also had a quarter of the heap, and its port 64 MiB more, outside the three quarters that `HeapBudget` divides up.

## One budget

Statements, kept statements and messages each have a `HeapPool`, the class that HTTP's bodies use. A pool has a limit of its own, and takes whole MiB from `HeapBudget` before they are used.
So caches shrink as SQL grows, and a statement gets 53200 when unindexed facts or other reads hold the room. A pool that holds under 1 MiB never reaches the budget's lock.

The other choice was to give each statement an `Allowance` of `ReadMemory`. It was not built. That lets a large read grow only while the others hold little, and an open portal holds its answer for up to ten minutes.
One idle JDBC client would have had large HTTP reads refused. So the documented quarter stays, as a limit within the budget and no longer as room beside it.

A stored value's size is known only once it is decoded. So a scan counts its largest value straight after reading it, on whichever thread read it, and opens only at its first read.
A statement can pass its account by one value for each thread that reads for it. Scans are dropped without being closed, so each column keeps its highest count until the answer is made.

## Windows

| Way | Outcome |
| --- | --- |
| Charge each row for the widest number so far | Not built. It mends the running sum, and leaves the moving one unstoppable |
| An aggregate of Varve's own inside H2 | Not built. H2 feeds such an aggregate each frame anew, so a running sum would be quadratic |
| A table stage, as `Grouping` is | Chosen |

`Windows` streams the rows from H2, sorts them once for each function's window, and fills the results in. The rest of the `SELECT` reads it as a table.
Only columns, keys and aggregates pass through it, so a `CASE` on a window's result still guards a division.

A frame's total uses two stacks, at about three steps for each row, however wide it is. Subtracting the row that leaves was rejected: it does not serve `min`, infinities, or a sum's places.
The limit on sliding frames, the guesses of H2's memory for each slot, and the refusal of `last_value` over `RANGE` went with H2's windows.

## Cost

The peer's processor time for one statement, in ms, over 60,000 parties. Each build ran three batches in one run, side by side on a crowded machine, and the first batch was cold.

| Statement | 0.7.0 | Now |
| --- | --- | --- |
| A look-up by an untyped parameter | 10.7, 5.5, 4.8 | 10.2, 6.0, 4.9 |
| A count with three conditions | 311, 91, 73 | 242, 77, 69 |
| All rows | 180, 104, 84 | 165, 82, 103 |
| A running sum over 40,000 rows | Refused with 53200 | 250, 81, 113 |
