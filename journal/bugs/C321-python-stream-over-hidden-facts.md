# Python's `datoms` fails at a long run of hidden facts

## Found by

A model that read the fix of [C268](C268-stream-over-hidden-facts.md). The fixer reproduced it once, on busy cores.

## How it showed

Behind 1.5 million hidden facts, a stream with a timeout of 1 s ended with the peer's "the read did not finish within timeoutMs". With 60 s it gave its row. The error is honest, and no answer is wrong.

## Cause

By reading, the peer sends nothing while it passes over hidden facts. Before the first part, its own limit for a stream to begin runs out, which is what was seen. After that the client cannot tell the silence from a frozen peer, which was not tried.

## Fix

A client that sends the header `Varve-Pulse` gets a part at least four times in each `timeoutMs`, with a line that is no row if there is nothing else. The scan passes over hidden facts a few at a time, so that takes no second thread.
Older clients would misread that line, and older peers would refuse a field, so it is asked for by a header.

The client could instead wait for as long as `/health` answers. Behind a load balancer another peer may answer that, and the stream would hang for good.

## Cost

One reading of the clock for each row of Python's `datoms`.

## Tests

`testing/checks/python_stream_over_hidden_facts.py`, and `test_a_sign_of_life_is_no_row`.
