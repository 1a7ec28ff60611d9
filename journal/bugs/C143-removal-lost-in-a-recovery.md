# C143: a removal that `recover` had lost could not be repeated

## Found by

A model that tried `verify` and `member remove` across a `recover`.

## How it showed

storage-4 was removed, and the log was then recovered from a disk that predated that. It was a keeper again, and `verify` failed for want of it. The manual says to repeat the removal, which was refused: "storage-4 has been retired".

## Cause

The command went by the directory, which no recovery puts back.

## Fix

`member remove` and `member replace` take a retired node if the cluster still gives it duties.

## Cost

For a retired name they ask storage before they refuse.

## Tests

`MembersTest.anAdditionThatWasCutShortGoesOnWithItsNode`, which retires a keeper in the directory alone.
