# C372: a slow predicate stopped everybody's writes

## Found by

A model that tested the write path.

## How it showed

A predicate of 2 s, on a new claim with a composite or a unique ref, stopped other writes for 2 s. One that refused a change to a busy entity stopped them for 4 s.

## Cause

A predicate's verdict was kept only in the draft. A request that could have no draft ran its predicates again in its turn, however slow.

## Fix

`Checked` keeps the verdicts with the request, so the rules run again without the predicates. [The design](../stale-reads.md) has more.

## Cost

A set of the values that have passed, for each request with attribute predicates. Quick ones no longer run twice.

## Tests

The first five of `BesideOtherWritesTest`, and `slow_predicate_stops_writes.py`.
