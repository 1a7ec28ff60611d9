# C416: one large pull pattern ended the peer

## Found by

A model that tested the limits.

## How it showed

A pattern of 220 KB, or a text of eight million wildcards, ran the peer out of memory.

## Cause

Each selection kept a copy of all the names above it, and a pattern's text had no limit.

## Fix

A place is spelled out only for an error. A pattern has a limit on its selections and its text together.

## Cost

A larger pattern is `too-large`.

## Tests

`PullTest.aLargePatternIsRefusedAndALongNameIsNotCopied`.
