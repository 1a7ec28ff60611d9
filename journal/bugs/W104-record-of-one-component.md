# W104: a record of one component took its own pull for that component

## Found by

A model that tested the clients.

## How it showed

`record Claim(List<Payment> payments)`, read from `[:find (pull ?c p) ...]`, had one payment of null in place of two (the check record_of_one_component).

## Cause

The row has one column and the record one component, so it was read by position. The fix of W73 refused that only for a `Long`.

## Fix

It is refused if the pull asks for the component's own attribute, by name or by a wildcard. That depends on the pattern and the schema, so a claim with no payments is refused too.
Without the schemas, `Records.read` can tell a wildcard's result only by its keys.

## Cost

A wildcard that was meant for the component, in a record whose component is also an attribute, now needs `:keys`.

## Tests

`RecordsTest.aRecordOfOneComponentDoesNotTakeItsOwnPullForThatComponent`.
