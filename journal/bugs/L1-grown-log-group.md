# L1: a log group that grew from one member lost writes to one old disk

## Found by

Two models, which tested the writer and storage.

## How it showed

After `up --storage 1` and two `member add --log`, the founder started on an old or empty disk. It voted at once, acknowledged writes were lost, and their numbers were given again.

## Cause

Its disk said that it was the whole group, so it met the restart rule by polling itself. It kept that vote after it heard of the larger group.

## Fix

A lone member first probes every storage node of its cluster file that has not left, and answers no `log.glance` until then, so that its old
revocations are not believed either. No change is agreed without a lone member, so one that is told of a later generation has forgotten it, and
starts a new incarnation. That covers a founder whose cluster file is old too, from the moment that another member reaches it.

A founder with an old disk and an old cluster file, which no other member reaches, has no way to know. A floor in the cluster file would
have the same limit, and would not cover groups that grew under earlier releases.

## Cost

A lone member that restarts waits while a keeper beside it is down, until that one returns or `recover --without` names it. No format changes.

## Tests

`GrownGroupTest`. The checks `grown_log_group` and `grown_group_old_disk`.
