# C142: `varve status --json` did not say that a `recover` was unfinished

## Found by

A model that read the code gave the lead, and a model that fixed storage reproduced it.

## How it showed

After a `recover` had stopped half-way, the plain form said so and the JSON did not.

## Cause

The fix of C116 came after the JSON had been printed.

## Fix

Both forms ask. The JSON has a new field, `recoveryUnfinished`.

## Cost

Up to 3 s more for `status --json`, while no transactor writes.

## Tests

`RecoverTest.theStatusSaysThatOneIsUnfinished`.
