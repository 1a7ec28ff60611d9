# C402: many small CSV files filled the heap

## Found by

A model that tested loading, and had not written the code.

## How it showed

1,826 files of 20 rows ended in `OutOfMemoryError`.

## Cause

Each reader kept 2 MB, all were open at once, and each row was compared with every file's.

## Fix

A file is open only from its first row's turn to its last's, and turns are kept sorted. The look-ahead keeps only the header. [The design](../csv-read-as-meant.md) has the choices.

## Cost

Each file's start is read twice in each pass.

## Tests

`CsvTest`, `many_csv_files_fill_the_heap.py`.
