# C348: reads of an entity with many revisions cost far more than they returned

## Found by

A model that tried growth and odd shapes (the check hot_entity).

## How it showed

A party had 200,000 revisions. Each claim that showed its name took 5 to 27 ms, and the first page of its history 300.

## Cause

Its history was too long to cache. A peer then began to follow the feed, walked all the party's unindexed changes in search of the name, and asked storage for it, at every read.

## Fix

One value of such an entity is read as a list's row is: the relay answers, and keeps the value. The search passes over any chunk of novelty that lacks the attribute.
[Pages and diffs](../relay-lists.md#a-giants-page-or-diff-c348) have their own fix.

## Cost

Such a claim takes a second call. The first read after the party has become a giant takes about a second, in which the relay finds that out.
A wildcard on the party itself still walks its unindexed changes, which took 37 ms just after 200,000 of them.

## Tests

`RandomPullTest` reads giants against a model. The check `hot_entity`.
