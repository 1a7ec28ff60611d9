# A command failed when its peer was stopped, though another was up

## Found by

A model that fixed the commands, by a control of the check `stream_printed_twice`.

## How it showed

A query that waited for its basis exited with "this peer is stopping: ask another".

## Cause

A stopping peer now answers the calls that it gives up. The command went on to the next peer only after a broken connection.

## Fix

It goes on after that answer too, unless it has printed part of the reply.

## Cost

None.

## Tests

`ClientTest.aCallThatAStoppingPeerHandsBackGoesToTheNext`; the check `stream_printed_twice`.
