# `up` on a copy of a cluster's directory mixed the two clusters

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

With one node of the original down, the copy's node took its port. A write to the original went to the copy, or the copy's writes entered the
original's history.

## Cause

A copy has the same identity and certificates, and `up` kept every port that was free.

## Fix

A directory remembers where it last started a node, and starts none while that place holds the same database. `up` also asks the listed ports first,
and refuses if a node of this identity answers that the directory did not start. That covers copies of directories from earlier releases, while their
original runs.

## Cost

A copy starts only once the original has been moved away.

## Tests

`DirectoryTest.aCopyStartsNoNodeAndMovesNoPort`; the check `copied_cluster`.
