# An import guessed what a file was

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

Next month's file of the same name lost the transactions that it began with. An edited or shortened copy, or the same file through a pipe, was saved
again. A long insertion was saved out of order.

## Cause

A file was known by its name and a digest of its first 256 transactions. Order was checked only 65,536 transactions ahead.

## Fix

Without `--key`, an import goes on only with the very file that it last read: by path, size and time of change, or by path after it stopped at a bad
transaction. Any other file is compared with the digests of all imported requests, which `ImportedRequests` reads from the log. One keyless
transaction in common is a refusal that names the earlier import. Pipes need `--key`. Heads, `OlderImports` and the import half of `Inheritance` are
gone.

A file is rehearsed to its end before anything is saved, so order is checked over all of it. A pipe or a Java iterator cannot be read twice: past the
look-ahead, an insertion now fails the import, but only once some of it is saved.

## Cost

A file is parsed twice. One without `--key` also has the log read, and needs `--key` past ten million transactions. A file that has grown needs
`--key`. Ordered imports look up every key of their own. Not measured. The ref of marks keeps its layout, and that of older heads is no longer read.

## Tests

`FileImportTest`, `ImportedRequestsTest`,
`ImportOrderTest.aLongInsertionIsRefusedByARehearsalBeforeAnyOfItIsSaved`, `ReleasedClusterTest`; the checks
`import_guesses_identity` and `import_order`.
