# The console named a restored database by itself

## Found by

A model that tested the clients.

## How it showed

An old link to a query of two moments gave `1, 777` after a restore, where it had given `1, 100`.

## Cause

A basis took the identity in the reply, and the link's arguments were sent with that.

## Fix

A basis keeps the identity that was named, or the origin if none was. A record's page also refuses an old link to an id that was given after the fork, and Find passes its link's identity on.

## Cost

One more call on a record's page whose link does not name this database.

## Tests

`truth.test.js`, "after a restore, an old link gives its old answer or is refused".
