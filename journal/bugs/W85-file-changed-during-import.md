# An import saved what its file gained after the checks

## Found by

A model that read the fixes of the import.

## How it showed

By reading, and then in a test: a file that was rewritten or had grown after its rehearsal gave the new bytes, which nothing had compared with earlier imports or checked for order.

## Cause

The file was read once to check it and again to save it, and nothing held one pass against the other.

## Fix

`SteadyFile` keeps the length and checksum of each block of 256 KiB, and a later pass fails at the first that differs, before it gives any of it.

## Cost

A file that is still being written can fail its import: use a pipe. One checksum for each block of each pass. Not measured.

## Tests

`ImportInputTest.aFileThatChangesAfterItWasCheckedGivesNothingNew`.
