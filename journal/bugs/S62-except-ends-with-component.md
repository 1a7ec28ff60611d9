# S62: turning `db/isComponent` off showed adjusters' notes to nurses

## Found by

A model that reviewed the causes of the known bugs.

## How it showed

Under the manual's policy an admin turned the flag off on `claim/notes`. Nurses then read every adjuster's note, in the past too.

## Cause

Owners are found by today's schema. The notes had no owner any more, so the nurses' exception was no longer above them.

## Fix

No attribute can lose the flag while a rule excepts any component's ref. Guarding only the excepted attribute would not do: ending `note/replies` frees the replies beneath an excepted note in the same way.
The check takes the rules as they are after the transaction, and binds a plain Java connection too.

## Cost

Such a change of the schema needs a change of the policy first.

## Tests

`GuardedWritesTest.noChangeOfTheSchemaEndsAnException`.
