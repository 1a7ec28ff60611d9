# Python named a restored database through a bookmark

## Found by

A model that tested the clients and connectors.

## How it showed

`as_of(date).bookmark` had the restored database's identity, and a read as of it named that. A query with a kept number then had a new answer.

## Cause

Bookmarks and later pages took the reply's `db`, and a bookmark overruled the connection's identity.

## Fix

A request names the connection's database, or none. Another database's bookmark is checked in a call of its own. A bookmark gets the identity that its request named. If that named none, it gets the reply's new field `origin`.

## Not chosen

Giving the ancestor's identity as the reply's `db` would change a documented field. Mending the bookmarks alone would still let one from another program, or from a peer of 0.5.0, move the connection.

## Cost

A restored database's replies to requests that name none have one more field. At first all its replies did, which the released fixtures' tests refused. A read as of an ancestor's bookmark takes one more call, or two if the connection names none. A new connection whose first read has a bookmark makes one more call.

## Tests

`test_a_restored_database_is_never_adopted`.
