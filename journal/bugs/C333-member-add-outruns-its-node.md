# `member add` could refuse the node that it had just started

## Found by

CI, where `peer_beside_an_old_image.py` once failed while it grew its log group.

## How it showed

`varve member add --log` printed "storage-2 is up", and then failed with "storage-2 does not answer: start it first". Running it again succeeded.

## Cause

A node's health passes once it listens. It refuses every call until the log group has told it who has been revoked, and until it has listed its disk.
The command waited for the health, probed once, and dropped the reason for the refusal. `member replace` had the same race, though it reads the log group first.

CI kept no log of the node, so this cause is inferred from the message. 18 additions on crowded cores did not show it, but their probes took up to 1.9 s of the 3 s allowed.

## Fix

Both commands wait up to 30 s for the newcomer to take a call, and a failure gives the node's own reason. That covers a slow probe too.
Health was left alone: a new cluster's nodes must pass before there is a log group to ask. This is not on the path of a read or a commit.

## Test

`testing/checks/slow_newcomer.py` pauses the log's member while the newcomer starts. Before the fix, its `member add` failed with CI's message, and its `member replace` passed.
