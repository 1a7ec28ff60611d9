# C40: SIGTERM cut off any call that needed over 6 s more

## Found by

The project's own journal admitted it, and a model reproduced it.

## How it showed

A read or a stream of 12 s lost its connection, with no reply, 6 s after the signal.

## Cause

The server waited for the default time limit and a second, whatever its calls had asked for.

## Fix

It waits 15 s of the node's 20. Then it answers reads with `unavailable` and writes with `unknown-outcome`. `varve down` waits the whole 20 s before it kills.

## Cost

Stopping a peer with long calls in progress takes up to 16 s.

## Tests

`ServerTest.stoppingAnswersACallThatDoesNotFinish`. The check `stop_cuts_calls`.
