# W278: a peer that had missed a recovery called a saved write `invalid`

## Found by

A model that tried to break the day's fixes.

## How it showed

A peer was paused while `recover` ran. A write that named the new identity was saved through another. The first peer answered its copy with `invalid`, which means that it never commits.

## Cause

`Numbering` took any identity that its peer did not know for that of an unrelated database.

## Fix

It first asks a log member that is in touch with a quorum. Unless one confirms the peer's era, the call is `unavailable`.
Every identity that a peer judges passes there: those of writes, guards, reads, cursors, subscriptions and a connection's setting. `varve import` reads the catalog from a quorum already.

The parent of a restore cannot know of its child. If it is left running, which the manual says not to do, it still calls the child's identity `invalid`.

## Cost

A call that names an unknown database takes a round trip. On a peer that is cut off it blocks for up to 2 s, even if it is asynchronous or has a shorter limit. No other call pays.

## Tests

`UnknownIdentityTest` failed before the fix, for each of six kinds of call.
The finder's script passed in one run on real processes.
