# The admin's token went to whatever held a stopped peer's loopback port

## Found by

A model that tested the guards.

## How it showed

A program listened on a stopped peer's port. A search of the read logs sent it the admin's token. Commands did too, if it gave the peer's name and database as its health.

## Cause

On loopback they spoke plain HTTP, with no proof of who listened.

## Fix

A peer on loopback takes TLS as well as plain HTTP, on the same port. Commands and peers use it for every call with a token, so the other end shows a certificate of the cluster first.

Two cases stay plain, and a stranger can bring about neither. One is a peer of an earlier release that this directory started and that still holds its pid file, so that a rolling upgrade works.
The other is a directory without the authority's certificate, which has nothing to check against. Other programs choose for themselves.

## Tried and failed

By reading only: a signed challenge over plain HTTP proves nothing about the connection that carries the token, since a stranger can pass it on once the peer is back.

## Cost

Each command makes a TLS handshake. Not measured. A peer of an earlier release that runs on loopback in the foreground needs its own release's commands, and is missing from a newer peer's search of the read logs.

## Tests

`StrangerTest`; the check `token_to_stranger`.
