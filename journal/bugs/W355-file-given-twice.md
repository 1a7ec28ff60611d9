# W355: a file that was named twice was saved twice

## Found by

A model that tested loading, and had not written the code.

## How it showed

Four payments in place of two, from a repeated name, a link or a gzipped copy.

## Cause

`transact` had no check, and `import` compared paths as text.

## Fix

`DataFile.repeated` serves both, by real path without `.gz`, and by inode. [The design](../csv-read-as-meant.md) has the choices.

## Cost

None measured.

## Tests

`CsvImportTest`, `file_given_twice_saved_twice.py`.
