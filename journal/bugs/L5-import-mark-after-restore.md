# A Java import skipped what a restore had lost

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

Given the mark from before a restore, `importAll` reported 3,000 transactions saved in a database that held 2,000.

## Cause

The mark was compared only with the items, never with the database.

## Fix

`PassedKeys` asks the writer for the keys that a mark stands for. A keyless transaction vouches for all before it, so only the last one and the keyed
ones after it need asking. A missing key is `LOST_HISTORY`, in any order too. The command then drops its own mark, and says how to go on.

An identity in the mark would have changed a record that applications store, and would miss what `recover` loses under the same identity.

## Cost

A look-up for each passed transaction that has a key of its own, in batches of 4,096. Not measured.

## Tests

`ImportOrderTest.aMarkIsRefusedByADatabaseThatLacksSomeOfIt`; the check `import_mark_after_restore`.
