# S1: a client with no token could make a peer exit

## Found by

Models that tested the guards and the system under stress.

## How it showed

About 1,350 connections that each sent 5,000 tiny headers and never ended the head ran a peer out of memory. A connection that paused within a head stayed open for good.

## Cause

Nothing counted what a connection holds before its call begins. A head was limited in bytes, but each header becomes objects, and one read can hold thousands of pipelined requests.

## Fix

Each network thread has a `Lobby`, which counts every connection with its unfinished head, its waiting requests and, if it has shown no token, its unsent reply. Past the limit it drops the connection that holds most. Connections that have shown a token have a limit apart. A pause within a head now counts as any other pause does.

## Cost

A new limit, in docs/limits.md. Speed was not measured: a request that arrives whole changes no count.

## Tests

`LobbyTest`. The checks `tokenless_memory` and `unfinished_requests`.
