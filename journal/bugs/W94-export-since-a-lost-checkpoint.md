# W94: `export --since` took a parent's checkpoint from past the fork

## Found by

A model that tested a restored database.

## How it showed

The command exited with 0, and printed a proof for the restored database's own log of that size.

## Cause

Only the checkpoint's size is sent, and nothing looked at whose it was.

## Fix

The peer checks `since` like any other number, so a bare size past the fork is `lost-history` in HTTP, in Java and in the command. A request may also carry the
checkpoint's hash, `sinceRoot`. If that is this log's at that size, no `db` is needed, so auditors' own routine works as before. Origins are not compared, since
a `recover` keeps them.

## Tried and failed

Refusing the size alone, which also refuses the restored database's own checkpoints. Checking the proof in the command, which missed HTTP, Java and a `recover`.

## Cost

A new optional field. On a forked database, one more hash is read, and the command asks twice. Not measured. An earlier release's command needs `--db` there.

## Tests

`RestoredNumbersTest` and `StoresTest`. A recovered database was not run: the first test gives a lost checkpoint the same origin.
