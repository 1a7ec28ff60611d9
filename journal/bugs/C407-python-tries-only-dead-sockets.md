# C407: Python tried one dead socket after another

## Found by

A model that tested the clients.

## How it showed

After a balancer had forgotten eight idle connections, a read failed in 43 s. A new client was answered.

## Cause

A timeout closed only its own socket.

## Fix

A call that gets no reply closes all idle sockets of its peer.

## Cost

Some new connections after a timeout.

## Tests

`test_a_call_does_not_try_every_socket_that_a_firewall_has_forgotten`, and `testing/checks/python_tries_only_dead_sockets.py`.
