# C195: one withheld value in a long list stopped all writes

## Found by

A model that tested rights on a cluster.

## How it showed

A claim had 20,000 notes, and one link was withheld. Its pull timed out, and an adjuster's next note held up other writes for about 30 s.

## Cause

A mark does not hold its value, and the field's whole history was read again for each datom to find it.

## Fix

An assertion whose transaction has no mark needs no read. For the others, `WithheldValues` reads a field's history in two passes for a whole call. A write checks each field once. Adding a new entity to a list is no guess at a withheld value, so it is not checked at all, and a withheld link no longer stops new notes.

## Cost

A call keeps the withheld values of the fields that it last met, up to 256 KiB and one field more.

## Tests

`PolicyEffortTest.aLongListIsNotReadAgainForEachOfItsValues`, and `WithholdingTest.aWithheldLinkStopsNoNewNote`.
