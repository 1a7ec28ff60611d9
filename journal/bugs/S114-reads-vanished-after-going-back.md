# S114: 0.6.0 left out the reads that a later release had logged

## Found by

A model that tested the operator's tools.

## How it showed

After a peer went back to 0.6.0, a search for a claim's readers left one out, and `missing` was empty.

## Cause

0.7.0 changed the form of `found`, and two of its hashes. 0.6.0 takes a line with no hashes of its own form to have shown nothing.

## Fix

A line with hashes also has `foundMore`, so earlier releases take it to mention everything. This release goes by the hashes, and leaves the flag out of its answers.

Writing 0.6.0's form again would be exact everywhere, but would turn every number of a reply into text twice. That was not timed. The lines that 0.7.0 wrote cannot be mended.

## Cost

17 bytes a line. After going back, to 0.7.0 too, a search gives more reads than it need.

## Tests

`ReadLogTest.aReleaseThatCannotReadALinesHashesTakesItToMentionEverything`, and `reads_vanish_after_going_back.py`.
