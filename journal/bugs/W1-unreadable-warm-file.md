# W1: an unreadable warm file made the writer commit wrong facts

## Found by

A model that tested the log group and the writer.

## How it showed

With a file in `families/` cut short, a claim got a second live value of a single-valued attribute, for good.

## Cause

The file was mapped, so a page that could not be read was an `InternalError`. `Family.read` had already marked the family as read, and left it with no values.

## Fix

`Disk.contents` replaces `Disk.map`. It reads by position, so a fault is an `IOException` at the call, and the family is given up and loaded again. `Family.read` marks the family as read last of all.

## Cost

One system call for the first use of each saved family, and one open file for each chunk. Not measured.

## Tests

`PresentFileTest.aRecordThatCannotBeReadIsUnknownAndNotEmpty` and `anErrorInTheMiddleOfAReadLeavesItsFamilyWhole`. The check `unreadable_warm_file`.
