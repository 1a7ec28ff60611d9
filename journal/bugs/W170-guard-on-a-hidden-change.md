# W170: `db/unchangedSince` passed a change that its sender could not see

## Found by

A model that reproduced what the journal and the manual admitted.

## How it showed

An adjuster's guarded payment committed on a claim that had been denied and moved south. Her guarded upsert brought a deleted claim back.

## Cause

The guard read the sender's filtered view, so that it would leak nothing. Once the claim had left her reach, that view had no change at all.

## Fix

The guard walks the whole database. A change that the sender sees is a conflict, as before, and only such a change is quoted. If all changes are hidden, the write is `forbidden`. So is a guard on an entity that is wholly hidden.

Forbidding every guard on a claim with a hidden part was rejected: under the manual's policy no adjuster could guard a claim that has a medical note.

## Cost

A caller can learn when a hidden part of a record that they see last changed, but not what changed. A nurse's note now fails an adjuster's guard, and she must read again.

## Tests

`GuardedWritesTest.aGuardDoesNotPassAHiddenChange` and the two after it. `PolicyTest.aHiddenChangeDoesNotFailUnchangedSince` pinned the bug, and is now `aHiddenChangeForbidsUnchangedSince`.
