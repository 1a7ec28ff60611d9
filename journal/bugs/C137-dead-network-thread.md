# C137: a connection stayed broken after its application outlasted a full heap

## Found by

A model that tested the fix of W109.

## How it showed

An application with a peer inside filled its own heap, caught the error and went on. In two of four runs every later write and synced read failed with "peer has been closed", and `close()` threw a
`RejectedExecutionException`. No answer was wrong, and a new connection worked.

A second program held three connections to a local cluster, and twice kept a heap of 300 MiB full for 2.5 s, under the serial collector. Of nine connections, one broke in that way, and one
had a basis age that only rose.

## Cause

Netty ends a loop at any `Error`, and each route keeps its loop. The peer's own background work had the same weakness: each step set the next, which takes memory, so one failed allocation ended the chain.

## Fix

- A network loop goes on after an `OutOfMemoryError`, with its channels and timers. A connection that never opened, or whose closing went unheard, is replaced. A reply that cannot be decoded fails its call.
- `Loop.every` and `Loop.repeat` leave the repeating to the executor, which allocates nothing for it. Both followers, the relay's file and the revocations use them.
- The timers of the watchdog, the writer's client and the pool are run again if they ran out of memory.
- The looks at the log's end and for a root keep their pace by timers, and not by their answers.
- A write that runs out of memory no longer keeps the turn to send.

With that, the second program ended with all 18 of its connections following, fresh and writing.

## Left

A full heap can still lose the callback of a future that is under way. A call that waits for it ends at its time limit. A follower gives up a read of the log after 30 s, and
waits twice as long the next time (`UpstreamTest.readsTheLogAgainIfAFullHeapHasLostARead`, which failed first). Other background waits that have no limit could stay stuck. That was not seen, and the connection would then report itself stale. A subscription that runs out of memory ends with that error.

## Cost

None measured. The looks at the log's end now start once a second, where they started a second after the last answer.

## Tests

`FullHeapTest`, and `WriterClientRaceTest.writesAreSentAfterOneRanOutOfMemory`. They throw the error themselves. Four of the five were seen to fail with their part of the fix taken out.
