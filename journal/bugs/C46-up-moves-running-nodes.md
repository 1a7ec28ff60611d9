# `up` gave running nodes other ports

## Found by

A model that tested the operator's tools.

## How it showed

With nodes in the foreground, `up` failed on a locked folder after it had moved their ports in `cluster.json`. A node that started later never found
them.

## Cause

A cluster without pid files counted as stopped, and its own nodes as other programs.

## Fix

`up` asks the listed ports before it changes anything, and refuses if its own nodes answer. When it undoes a start, it puts the cluster file back.

## Cost

None.

## Tests

`DirectoryTest.aCopyStartsNoNodeAndMovesNoPort`; the check `up_moves_running_nodes`.
