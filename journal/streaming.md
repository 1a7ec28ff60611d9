# Streaming an answer

## The problem

An answer over HTTP had to fit in 64 MiB, a query's rows in its memory, and an index could not be scanned at all. Pages did not lift the second limit,
since a cursor is an offset and the query holds every row before it.

## The wire

This was reasoned, and only the choice was built. Sending the usual document in chunks needs no new format, but a failure then has nowhere to
say its cause, and few clients can parse half a document. So a stream is lines, asked for by name, and documented calls keep their whole replies.

- Each row is wrapped as `{"row": …}`, because a row of `:keys` could otherwise look like the end or an error.
- A failure is shown twice: no `end` line, and no last chunk. A proxy that speaks HTTP/1.0 loses the second, and a careless client ignores the first.
- The first 60 KB are made before the status is sent, so a bad query is still a 400.
- The call's thread waits until the socket has taken each part. That is all the back-pressure there is: no queue.

## Rows in order, beyond memory

Answers are distinct and sorted, so no row can go before the last is found, and a peer has no disk to spill to. But a database value never changes, so the query can
simply run again. Each run keeps the rows after the last one sent, as many as fit in 24 MiB.

At first those were objects, at 290 bytes for two short strings. `bin/bench wide` then took 0.16 s for 60,000 rows and 11 s for 600,000, in about ten runs.
Rows are now sorted and packed as they gather, and merged at the end. The 600,000 rows then took 3 s, on a busier machine. The time is still quadratic, from about ten times as many rows.
Not tried: pushing the last row's key into the plan as a range, which would make it linear whenever the first column is indexed.
