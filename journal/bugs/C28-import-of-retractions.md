# C28: an import of 3 KB deposed every writer

## Found by

A model that tested the log.

## How it showed

An import of 64 lines, each of which retracted a document of 2 MB, made each writer in turn step down.

## Cause

A slice of an import is bounded by its requests, and went into one group whatever its frames came to. The network refused the append of 128 MB.

## Fix

The serial stage closes a full group within a slice too. So an append is at most a quarter of a mebibyte and one frame, or a mebibyte.

## Cost

None seen. Not measured.

## Tests

`ImportTest.shortRequestsThatBecomeLongFramesAreNotAppendedTogether`. The check `import_of_retractions`.
