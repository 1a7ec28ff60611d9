# C128: `member add`, cut short and run again, added a second node

## Found by

A model that tested the operator's tools.

## How it showed

The command was killed once it had started its node. Run again, it added another, and left the first running with no duties.

## Cause

Without `--name` it always took the next free name. C20's fix made only `replace` remember its choice.

## Fix

The name that it chose stays in D's settings until that node has joined, and a run that names no other node or address goes on with it.

## Cost

None.

## Tests

`MembersTest`; the check `add_run_again`.
