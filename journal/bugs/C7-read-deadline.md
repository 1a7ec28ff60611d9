# C7: reads in Java ignored their time limit

## Found by

Models that tested the read path and that checked a record of requests. The project's own fault runs had shown 66 such calls.

## How it showed

A query with a limit of 1 s took 74 s behind a slow relay, and pulls, histories and checkpoints had no limit at all. Over HTTP a `timeoutMs` of 50 counted as
1,000.

## Cause

Each layer made a limit of its own for each call, and they multiplied. A query raced only futures that were not done, and a relayed read blocks and returns
finished ones.

## Fix

`Host.limited` sets one `Deadline` for the thread, which `await`, `awaitAtMost` and `exchange` obey. It fails the waiter and leaves the fetch. Each public read
and each step of an iterator sets one, and so does each thread of a query. `Database.within` gives another limit, without which a long pull could not be made.
A relay gives up on storage after 6 s, so no read of 5 s would learn that it has to be left. One read at a time that ran out of time is therefore made again in
the background.

## Tried and failed

A scoped value alone cannot serve the simulation, whose fibers share a thread, so the host owns the deadline. Letting a basis's timeout hold for the reads of
its value would have ended every cold read of a caller who gives zero.

## Cost

Java reads that took over 5 s now fail unless they ask for longer. When a relay is cut off from storage, its peers' cold reads time out for about 11 s, where
the first was answered after 6 s. Two scripted races that needed more than 5 s now give their read a longer limit, and assert what they did. Speed was not
measured.

## Tests

`DeadlineTest` tries every method of `Database` against silent nodes. The checks read_time_limit, java_time_limits and http_short_timeout.
