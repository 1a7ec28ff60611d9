# C406: Python stayed on a peer that was cut off

## Found by

A model that tested the clients.

## How it showed

After 45 s a pull still gave an old status, though the client knew a sound peer.

## Cause

The client moved only after an error, and a stale peer answers from its cache.

## Fix

A stale peer marks its replies with `Varve-Stale`. For a read of the newest basis, the client then asks the others' `/health`, and reads again from the first that is sound. If none is, it keeps the answer.
Polling `/health` would have needed no header, but costs every healthy client a call.

## Cost

While all peers are stale, at most a tenth of a thread's time goes to looking.

## Tests

`test_a_stale_peer_is_left_if_another_is_sound`, and `testing/checks/python_stays_on_a_cut_off_peer.py`.
