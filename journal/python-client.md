# The Python client, and JSON that names its types

## The problem

A trial of adopting Varve from Python needed 51 dense lines before it could do any work: keys, `t` and `db`, failover, unknown
outcomes, paging and streams. Even then money, instants and text all arrived as strings.

## Naming types

Only the last of these was built.

| Option | Why not |
| --- | --- |
| The client looks types up in the schema | A query's column may be computed, or hold several types. Names change between bases |
| A list of column types beside the rows | The same column can hold several types, and pulls nest |
| EDN, which has the types already | Python would parse it in Python, where JSON has a parser in C |
| A prefix inside each string, as Transit has | Every string must be looked at, and users' text must be escaped |
| **An object with one member, `{"#bigdec": "12.50"}`** | Chosen. The parser calls a hook only for objects, and text is never touched |

It is a media type and not a field, so errors, streams and future calls have it with no code of their own. Requests take it too.
Otherwise a `Decimal` argument and a string would be the same on the wire, and a `float` could be saved as money.

## The client's rules

- **A refusal is checked before it is believed.** Under a caller's own key it may repeat what an earlier call was told. After a lost
  reply it may come from a peer that never passed the request on, for instance because the token has expired. In both cases the client
  sends attempt -1 to learn what the writer has refused. That costs up to two more calls, and only on a refusal.
- **An identity is learnt only from a write, or from a read of the newest basis.** A restored database refuses those unless it is
  named. It does answer for its parent's past, under its own identity, so taking `db` from any reply would have adopted it.
- **`db()` costs a round trip.** Fixing the basis at the first read would save it, but a value taken before a write could then show
  that write. Single reads are made on the connection, and cost one.
- **A broken stream is asked for again at its basis**, and the rows already given are skipped. Every peer has the same order.

## Speed

`clients/python/benchmark.py` compares the client with bare `http.client` and `json`, which give no types. These are milliseconds of
the client's processor time for a call, in three alternating runs, on three cores shared with the cluster.

| Call | Plain HTTP | The client |
| --- | --- | --- |
| Pull of 11 facts, when the client used urllib3 | 0.22, 0.26, 0.22 | 0.69, 0.68, 0.63 |
| Pull of 11 facts | 0.21, 0.14, 0.23 | 0.20, 0.25, 0.35 |
| Pull of 403 facts | 0.49, 0.42, 0.44 | 0.95, 0.86, 0.76 |
| Query of 100,000 rows | 102, 98, 121 | 246, 260, 301 |
| The same as a stream | 561, 642, 595 | 231, 189, 270 |
| Stream of 400,000 facts | 3,394, 3,297, 3,419 | 1,652, 1,557, 1,348 |
| Write of 1 fact | 0.77, 0.70, 0.76 | 0.85, 0.82, 0.90 |
| Write of 20,000 facts | 15, 16, 23 | 35, 51, 50 |

The first version used urllib3 for its pool of sockets. That tripled the cost of the commonest call, and was the worst gap. The client
now keeps its own list of idle `http.client` sockets, and has no dependency.

What remains is the making of typed values, at about 0.8 µs each in the large query. Plain HTTP leaves that work to its caller.
Streams beat a plain loop over lines because each chunk is parsed as one array.

## How it is tested

`bin/test-python` installs a wheel and runs against a real cluster. Four threads write and read back while three peers and two writers
are killed, and each thread's history must then be exactly 1 to n. A proxy loses replies, delivers requests late and cuts streams.
Seven guards were taken out in turn, such as `minT`, the check of a refusal and the sockets of a fork, and a test failed for each.
It has been run only on Python 3.11 and Linux.
