# W38: a diff by a lookup ref left out its last holder

## Found by

A model that tested the meaning of queries.

## How it showed

C-1 was filed, deleted, filed again and renumbered. Its diff showed only the first claim going.

## Cause

Each holder's period ended when it lost the value, the last holder's too.

## Fix

The last holder's period stays open.

## Cost

Not measured. No format or protocol changed.

## Tests

`LineageTest.aDiffByALookupRefEndsAtItsLastHolder`, and the check diff_to_last_holder.
