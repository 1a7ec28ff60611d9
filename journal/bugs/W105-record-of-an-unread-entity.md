# W105: a record had nulls for an entity that the pull did not read

## Found by

A model that tested the clients.

## How it showed

Read from `[*]`, a claim's party was `Party[name=null, debts=[]]`, though it has both (the check record_from_a_wildcard).

## Cause

A ref that is not followed gives a map with only the id, and a missing key counted as no value.

## Fix

Such a map knows that it was not read, and a record that needs more of it than the id is refused. So is one at the end of a recursion that gives ids.
What a pattern leaves out by its own words, as with a `:limit` or an attribute that it does not name, is still null or none.

## Cost

None measured. A program that relied on such records for their ids declares that component as a `long`.

## Tests

`RecordsTest.anEntityThatAPullDidNotReadIsNoRecordOfNulls`.
