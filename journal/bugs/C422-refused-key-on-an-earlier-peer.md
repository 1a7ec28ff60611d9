# C422: the new Python client cannot use a refused key again through a peer of 0.7.0

**It is open.**

## Found by

A model that tested the fixes of the clients.

## How it showed

Each call was `unavailable`, and its advice to send it again never helped.

## Cause

Such a peer gives no [age of the refusal](../settling-a-key.md), and all inquiries went to one peer.

## Fix

Python now turns to its other peers, and the error names the cause. It still fails if all of them are of 0.7.0, or the writer is.
Sending the request anew with no age, as the client of 0.7.0 does, would bring back a payment after its conflict.

Two more ways were weighed, and not built:

- The client could remember the highest refused attempt that it heard before a call began, and go past that. That is safe with today's writer, where every verdict takes a number. With 0.7.0's, a Java caller's conflict takes none, so it would bring back [W318](W318-saved-after-a-java-conflict.md). A client cannot tell an old peer from an old writer.
- The writer could put the age in the refusal's text, which an old peer passes on. That is code only for old programs, and does nothing while the writer is old.

## Cost

None.

## Tests

`test_writes.py` for the other peers. `testing/checks/refused_key_stuck_on_an_earlier_peer.py` shows what is left.
