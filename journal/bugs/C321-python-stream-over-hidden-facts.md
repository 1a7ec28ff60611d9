# Python's `datoms` fails at a long run of hidden facts

## Found by

A model that read the fix of [C268](C268-stream-over-hidden-facts.md). The fixer reproduced it once, on busy cores.

## How it showed

Behind 1.5 million hidden facts, a stream with a timeout of 1 s ended with the peer's "the read did not finish within timeoutMs". With 60 s it gave its row. The error is honest, and no answer is wrong.

## Cause

By reading, the peer sends nothing while it passes over hidden facts. Before the first part, its own limit for a stream to begin runs out, which is what was seen. After that the client cannot tell the silence from a frozen peer, which was not tried.

## Fix

None yet. These were weighed, and not built:

- The peer could send a sign of life. But the wait is inside the API's iterator, so that takes a second thread or a new kind of step. Clients of 0.5.0 would also misread a line that is no row.
- The client could wait for as long as `/health` answers. Behind a load balancer another peer may answer that, and the stream would hang for good.

## Tests

`testing/checks/python_stream_over_hidden_facts.py`, which is expected to fail.
