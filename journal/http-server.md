# The HTTP server

## The problem

A peer has a heap of 416 MiB, over half of it caches. It must answer whole claims at twice PostgreSQL's
rate a core, never cut a reply short, and never call a write unsaved when it may be saved.

## Choices

These were reasoned. No alternative was built.

- **A virtual thread for each call.** Reads block on storage, so they cannot run on network threads,
  except for a first try at a cached pull (`read-path.md`).
  Reads, writes and monitoring have separate slots, so a failover that holds every write starves no read.
- **A reply is encoded whole before its status is sent.** Chunked streaming would lift the 64 MiB limit,
  but a failure halfway would be a 200 with half a body.
- **The log's `to` waits, like `asOf`.** Clamping it would give a client that presents t an older answer.
- **A read may run one second past `timeoutMs`.** Otherwise `timeoutMs: 0` could never succeed, and the
  read's timer would race the basis's and turn `not-ready` into `timeout`.
- **A refused body is read and dropped.** A client that is still sending loses the reply if the
  connection closes.
- **EDN uses edn-java's scanner and not its parser**, which knows no positions and recurses without bound
  through tags and discards, where counting brackets does not see it.

## Measured

`wrk -t1 -c32` pulled `["*"]` of 2,000 cached claims of about 50 facts (1.9 KB of JSON), at random, over
loopback. Only statuses were checked. The 32-core machine was shared, with a load average of 40 to 80.
The figure is the peer's CPU time divided by its reads.

| Peer | CPU a read |
| --- | --- |
| Free to use 32 cores | 166 µs in the first 12 s, then 112 and 122 µs |
| Pinned to one core | 260 µs in the first 20 s, then 61 and 39 µs in two 5 s runs |

Of 609 samples on the unpinned peer, 235 were in writing JSON (51 of them formatting instants), 141 in the
pull and 18 in parsing. The gap between the rows is probably threads waking and spinning on idle cores;
that was not shown. PostgreSQL was not run beside it.

## What went wrong

- The memory budget first counted only a body's bytes. Six bodies of 6 MB, made of tiny objects, ran a
  peer out of heap. Values are now charged as they are parsed.
- Stopping first waited for calls to finish, which is before their replies are written, and a test lost a
  reply. It now waits for each connection to close itself.
- At first nothing bounded the heap of results that were being built. One pull of an entity with 400,000
  components succeeded (16 MB, in 27 s), and six at once ran the peer out of heap. The budget for replies
  starts only at encoding, so a pull is now charged as it grows, to [memory that all reads share](../docs/internals/memory.md#reads).
- A page of the log ends with a whole transaction, and one of 950,000 facts is 72 MB of JSON, so no client could get past it. A cursor
  within a transaction would have changed every client, and one that ignored it would have lost facts. Such a page is now sent in chunks,
  and its facts are decoded as they are written. It took about 1 s. Of 32 requests at once on a default peer, 8 were served and 24 refused.
- Netty's codec closes a connection at 128 pipelined requests, and by default a channel closes when its input ends. Both lost the replies
  to writes that committed. Once half-closed connections stay open, a client that has gone looks the same, and its read would run for up to
  a day. Only sending tells them apart, hence the interim replies. TLS's `close_notify` still ends the replies: of 200 writes
  sent before one, 105 ran and 104 were acknowledged.
