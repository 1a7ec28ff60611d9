# W34: since, from and sources were answered from an older basis

## Found by

Models that tested the clients, and the meaning of queries.

## How it showed

Just after a write t on another peer, a query with `since` t or a source as of t, or a history or the log from t + 1, came back with a `t` below it.

## Cause

Each call took the newest basis first, and used its other numbers afterwards.

## Fix

Over HTTP, `Moments` gathers every number and date of a call, and all its values are taken through it. `Basis.raisedTo` adds a number to a basis, for it and for the log.
An export called a transaction that its peer lacked `invalid`. It now syncs first, so that an auditor who is told that the log is too short can believe it.
A Java value cannot move, so `since`, a history and `datoms` refuse a number that the peer had not reached when it gave the value.

## Cost

A `from` or `since` that does not exist yet waits for the time limit and is `not-ready`, where it was empty. `ApiTest` expected that empty page. Speed was not
measured.

## Tests

`ApiTest.everyNumberInACallIsWaitedFor`, `LineageTest.aValueRefusesANumberThatItsPeerHadNotReached`, and the checks since_older_basis and from_a_number.
