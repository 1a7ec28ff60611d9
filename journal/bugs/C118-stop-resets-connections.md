# C118: a stopping peer reset connections that it had taken

## Found by

A model that tested rolling upgrades.

## How it showed

In 2 of 10 stops under load, a call that connected within 30 ms of SIGTERM was reset, and a read failed.

## Cause

The server closed every connection that had no call in progress, including one whose first request was on its way. Its port also stayed open until the selector's next turn, and
the system reset what had connected meanwhile. A reply that was being sent had promised to keep a connection that was then closed.

## Fix

The port leaves the selector, its last connections are accepted, and it is closed at once. A peer then keeps each connection until it has been quiet for a second, and answers one more request on it with `Connection: close`.

At first the connections were told only after the port had closed, so a reply in between did not say that it was the last, and the test failed now and then. One flag is now set before the port closes.

No server can close the rest of the gap: a handshake that is half done when the port closes, or a request that crosses the closing of a long idle connection. Neither has been read, and the manual says to send them to another peer.

## Cost

A peer with a connection that was just used takes up to a second longer to stop.

## Tests

`ServerTest.stoppingAnswersEveryConnectionThatThePortHadTaken`.
