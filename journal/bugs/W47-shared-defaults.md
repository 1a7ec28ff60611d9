# W47: one caller's change to a default changed everybody's answers

## Found by

A model that tested the clients.

## How it showed

After a caller added to the list that `:default []` gave, later pulls returned that item (the check shared_defaults).

## Cause

A cached pattern or query kept the reader's own list, and put it into every result.

## Fix

Defaults and constants are copied, deeply and unmodifiably, when they are parsed. The cache of patterns no longer needs its exception for defaults.

## Cost

None.

## Tests

`RecordsTest.aDefaultCannotBeChangedThroughAResult`.
