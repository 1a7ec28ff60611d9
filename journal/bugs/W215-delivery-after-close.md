# W215: a listener was called after its subscription had been closed

## Found by

A model that tested the clients.

## How it showed

An application closed a subscription, and subscribed again from the last transaction that it had handled. In 81 of 100 rounds it handled one twice.

## Cause

`LogSubscription` looked at its flag before a blocking read of the log, and not between that read and the listener. `close` only set the flag.

## Fix

A delivery announces itself and then looks at the flag. `close` sets the flag and then waits for an announced delivery, unless the listener itself is closing.

The wait ends after 5 s. With no bound, a program that closes while it holds a lock that its listener wants would deadlock, and such programs work with 0.5.0. `ended()` outwaits any listener.

## Cost

`close` can take up to 5 s.

## Tests

`ClosedSubscriptionTest`, and `EmbeddedTest.closingASubscriptionWaitsForAListenerThatIsAtWork`. That one was first written for the simulation, where it failed with the fix too, since simulated tasks share one thread.
