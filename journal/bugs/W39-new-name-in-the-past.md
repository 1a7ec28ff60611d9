# W39: a peer called its own new attribute unknown

## Found by

A model that tested the meaning of queries.

## How it showed

A pull of the past with an attribute that the same peer had just saved was `invalid` in 47 of 50 tries.

## Cause

A read of the past does not wait for the peer's own writes, and took the schema that the peer held for today's.

## Fix

Before a name is called unknown, `Snapshot` asks `Bases.today`, which reaches the peer's own last write or is `not-ready`. Known names wait for nothing. Records
do the same.

## Cost

Not measured. No format or protocol changed.

## Tests

`OwnNamesTest`, and the check new_name_in_the_past.
