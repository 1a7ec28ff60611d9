# `transactFor` saved a write whose `Sender` named another database

## Found by

A model that tested the clients.

## How it showed

A write with another database's entity id changed the entity that has that id here.

## Cause

Only the HTTP layer checked the identity of a write.

## Fix

The check has moved into `Numbering`, which every write passes.

## Cost

None.

## Tests

`RestoredNumbersTest.inJavaABookmarkCarriesTheIdentity`; the check `sender_of_other_database`.
