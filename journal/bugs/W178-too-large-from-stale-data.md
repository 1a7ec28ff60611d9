# `too-large` came of a rehearsal on stale data, or of an earlier attempt

## Found by

A model that tested the writer.

## How it showed

An import mended a claim and then called a function, which was run ahead on the unmended claim and filled its heap. A higher attempt also got the overrun of the one before it.

## Cause

An overrun counted on whatever database it had happened, and was passed on to any request with the same digest.

## Fix

A slow refusal is kept as a plan, with what its functions read. If that has changed by its turn, it is prepared again on the database of that turn. A numbered attempt shares only the stored reply of its own number.

## Cost

In an import or a chain, a function that truly overruns may do so twice.

## Tests

`SlowWorkTest`. `FunctionTest.resendsThatWaitedForAnOverrunDoNotEachRunItAgain` raised the attempt with each resend, and so pinned the bug. It now keeps the number.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
