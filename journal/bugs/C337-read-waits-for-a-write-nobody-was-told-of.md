# C337: a read was refused over a write that its peer had not yet acknowledged

Found by the simulation, and traced by a model that read its failed seeds. On the path of a commit's reply.

## How it showed

In seeds 235 and 6361 of 10,000 at 94398690, a read of the newest basis with a limit of 20 ms was `not-ready`: "transaction 42 has not been reached: this peer is at 41".
No caller had been told of 42 when the read began. Both seeds stall single threads.

## Cause

The peer noted a write as its own on the network's thread, and told the caller on another. Reads of the newest basis wait for what is noted.
In 235 the note came at 5,292 ms and the first caller was told at 5,347 ms. In 6361 the note came at 11,739 ms, and nobody had been told by 11,906 ms.

## Fix

The thread that tells the caller makes the note, just before it does so. That holds for blocking and for asynchronous calls. `Exchange.Done` no longer carries an action.

The note must come first, or a caller could miss its own write. So with real threads a gap remains, of a few instructions and not of a hand-off.

## What was weighed

The check could excuse a read while a write of the same peer is under way. It would then also pass a peer whose reads wait for every such write, so it stays as it is.

## Cost

A peer begins to fetch its own write one hand-off later. That was not measured.

## Test

`WriterClientTest.aWriteIsNotedOnlyAsItsCallerIsTold` failed for both kinds of call before the fix.
