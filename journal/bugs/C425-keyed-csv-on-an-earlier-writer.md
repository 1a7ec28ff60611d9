# C425: Keyed CSV got false verdicts from an earlier writer

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

`transact` said that saved rows had other data, and `import` said `unknown operation "db/rowKeys"`.

## Cause

An earlier writer counts that operation in the digest, and cannot run it.

## Fix

Saved rows are also asked about without it. Either command's refusal of a new row says to upgrade the transactors first. Sending it unmarked was rejected, since that writer would again merge records (L66) with no word.

## Cost

`transact --key` asks once more about each saved row that has the mark. Such files still wait for the writer's upgrade.

## Tests

`keyed_csv_on_an_earlier_writer.py`.
