# W106: a speculation counted a saved payment twice

## Found by

A model that tested the clients.

## How it showed

`Database.with` of a request whose key was saved applied it again. Sending it gave the first reply.

## Cause

A speculation dropped its key.

## Fix

It looks the key up in its value. If that has it, the value stays, and the reply is the first one or `key-reused`, by the writer's own rule. Otherwise the key is recorded, so a chain of speculations sees it too.

## Cost

One look-up for a speculation with a key, and a read of the log for a saved one. Not measured.

## Tests

`LineageTest.aSpeculationTakesAKeyAsAWriteWould`. The check `speculation_with_saved_key`.
