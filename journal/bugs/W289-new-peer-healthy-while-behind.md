# W289: a peer that had just started was healthy, however far behind

## Found by

A model that tested the core.

## How it showed

A peer started on a relay that had missed 15 s of the log, while most of storage was frozen. Its `/health` was 200, and its reads lacked those writes.

## Cause

`Freshness` counted a peer's start as a moment at which it held everything.

## Fix

Until the log group has shown it to be current, a peer's age is at least that of its settled date. This is not on the path of a read or a commit.

## Not chosen

Failing until the log group's first answer would need no clock. But every sound connection would then be stale for a moment after it is made.

## Limit

A peer whose clock is behind, or that holds no settled date, still gets up to 10 s from its start.

## Test

`FreshnessTest.aPeerThatStartsFarBehindIsStaleAtOnce`, of the peer, failed before the fix.

## Cost

A peer that starts when there has been no writer for 10 s fails its health until the log group answers it.
