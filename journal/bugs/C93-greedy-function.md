# C93: a function that fills the heap ended both transactors

## Found by

A model that read the writer's handling of errors.

## How it showed

A transaction function asked for an array of 16 GB. The writer exited, its peer sent the transaction to the standby, and that exited too. Nothing was lost.

## Cause

Functions shared the transactor's heap, and nodes run with `-XX:+ExitOnOutOfMemoryError`.

## Fix

A node that the `varve` command runs, transactor or peer, starts a second JVM if it has functions or predicates, and runs them there. Their reads come back over that process's pipes, to the same watched database as before. The node keeps its flag, so it is never half alive.

When that process ends, two of its calls run again, each in a process of its own, and the rest are `overloaded` (C132). Only one that fills its own heap too is `too-large`. A process whose call has outlasted its 30 s is replaced, which gets rid of the loops that C10 could only leave running. `System.exit` in a function is `overloaded`.

An embedded database and a peer inside an application still run functions in the application's JVM, whose heap and flags are its own.

## Tried and failed

By reading only. Without the flag one large allocation would fail alone, but a function that grows step by step would make any thread fail. Counting a thread's allocations cannot stop a loop that reads nothing, and comes too late for one array.

At first every read and every value was a trip of its own, which gave 600 and 1,000 transactions and 5,700 facts a second. Now a transaction's values go together. And a call takes along fresh answers to what the same call read last, so the serial stage mostly waits for one trip.

## Cost

A round trip between two processes for each call, and for each read that `Habits` has not foreseen. An embedded database and its client on two cores of a busy machine, with 32 transactions in flight, gave these medians of the last three of six rounds of 5 s.
The second JVM shared those cores. A transactor with cores of its own was not measured.

| Every transaction | In the node | In a second JVM |
| --- | --- | --- |
| Calls a function that makes four reads | 4,900 a second | 2,400 |
| Has `db/ensure` of a predicate that makes two | 4,500 a second | 2,600 |
| Is imported, with 20 values under an attribute predicate | 279,000 facts a second | 115,000 |

One more JVM beside each such node. A call may use 1 GiB, or half the node's heap if that is less, where it had whatever was free. Static state is no longer shared with the node. `Db.allowance`, `Schema.with` and `Schema.size`, which the manual never offered to functions, throw there. `Schema` is no longer final.

## Tests

`WorkersTest`. The check `greedy_function`.
