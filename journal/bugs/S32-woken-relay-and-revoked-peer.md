# S32: a relay that was frozen through a revocation serves the revoked peer until it hears the list
Status: open

## Found by

A model that fixed S26 saw it by reading, and a model that fixed the server reproduced it in a simulated test. It has not been shown with real processes.

## How it showed

A relay was paused, a peer's certificate was revoked, and a transaction was saved 3 s later. The relay woke, and its questions about the list were dropped. The peer pulled the new entity through it.

## Cause

A relay refuses certificates by whatever list it has, and takes in new facts without waiting for a newer one. Only HTTP peers make sure of their list before they show a newer fact.
A woken relay asks the log group each second, and the transactors too, so the window is short unless those answers are lost.

## Tried and failed

No fix was tried. The relay would have to hold back new facts until its list is vouched for, in the feed, in reads and in the shared file, and drop the polls that it had taken from the holder.
That changes the path of every read, and how relays behave while the log group is away.

## Workaround

`credentials --revoke` names the nodes that did not answer. Restart such a relay: one that has just started serves nobody until it has the list.

## Tests

`WokenRelayTest` in node is expected to fail.
