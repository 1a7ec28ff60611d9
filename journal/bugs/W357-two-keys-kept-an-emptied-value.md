# W357: an emptied value was kept if two rows had different keys

## Found by

Admitted in W311's entry, and reproduced by a model that had not written the code.

## How it showed

A row keyed by id gave a status, and a later one keyed by number left it empty. The status was saved.

## Cause

The loader compares keys, and cannot know entities.

## Fix

The writer compares them once entities are resolved, and refuses the later row. [The design](../csv-read-as-meant.md) has the choices.

## Cost

This refusal comes in the transaction's turn, so earlier ones are saved. A dry run finds it.

## Tests

`KeyedRowsTest`, `csv_two_keys_keep_an_emptied_value.py`.
