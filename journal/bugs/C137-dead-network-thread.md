# C137: a connection stays broken after its application outlasts a full heap
Status: open

## Found by

A model that tested the fix of W109.

## How it showed

An application with a peer inside filled its own heap, caught the error and went on. In two of four runs every later write and synced read failed with "peer has been closed", and `close()` threw a
`RejectedExecutionException`. No answer was wrong, and a new connection worked.

## Cause

The error ended one of Netty's loops. Each `Route` in `TlsNetwork` keeps its loop, and `close()` asks only whether all loops are shutting down.

## Fix

None was tried.

## Tests

The check `peer_after_full_heap` is expected to fail. It depends on a race, and in its present form has not been seen to fail.
