# `openImport` took a new payment for an equal, earlier one

## Found by

A model that read what the manual admits, and another that reproduced it.

## How it showed

An application flushed the keyless payments 750 and 120. After a restart it flushed the new payments 750, 120 and 900, and only the last was saved. Two servers with one name did the same.

## Cause

Every `ImportWriter` numbered its keyless transactions from `NAME/1`, though its input does not start where an earlier one's did.

## Fix

In `openImport` a transaction without a key is `invalid`. `varve import --any-order` still numbers them, since each of its runs gets the input from the start.

## Not chosen

A random part in each writer's keys would save a batch twice when the application sends it again after a crash.

## Cost

Programs that add keyless transactions must give keys. One that replays its input keeps its keys with `withKey(name + "/" + n)`.

## Tests

`ImportPassesTest.aWriterTakesNoNewTransactionForAnEqualOneThatWasSaved`.
