# C39: one storage node that stayed down filled the other disks

## Found by

A model that tested admitted faults.

## How it showed

A load that fitted with three nodes up filled both disks with one down, and writes stopped. Once they did not resume when it came back.

## Cause

The tail was trimmed only when its stretches had all three copies.

## Fix

While a keeper does not answer and another has used over half of its disk, two sealed copies are enough to trim the tail and to delete merged stretches. The third is made when the keeper returns or is replaced. Members whose disks were full also keep their votes now: see C18.

## Cost

In that state the history has two copies and no tail beside them, which still allows the loss of one keeper. There is one new call, `segments.room`.

## Tests

`PutTest.twoCopiesMustDoWhileAKeeperIsDownAndDisksFill`. The check `tail_fills_disks`.
