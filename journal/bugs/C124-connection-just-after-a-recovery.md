# C124: a connection that was made just after a `recover` was closed by it

## Found by

A model that fixed the commands, when `RecoverTest` failed on a loaded machine.

## How it showed

Once, after `recover` had ended and a paused relay had woken, the first write of a new connection failed with "the connection has been closed".

## Cause

By reading: `Varve.connect` tried again in the next era only if opening had failed. A relay that has not heard of the recovery lets it succeed, and the peer then hears from the log as it catches up.

## Fix

It also tries again if the era has passed by the time that the peer is ready.

## Cost

None.

## Tests

`RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`, which meets the race only now and then.
