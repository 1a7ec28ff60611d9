# C346: deleting a much-used entity stopped all writes

## Found by

A model that tried growth and odd shapes (the check large_deletion).

## How it showed

`db/retractEntity` of a party with 300,000 refs stopped other writes for 10 s. With 1.2 million it stopped them for 35 s, and was then refused.

## Cause

The rehearsal gave up once it held 128 KiB, and left the work to the serial stage. That loaded each referring entity, to confirm a ref that it had just read from the index. It counted towards the limit only then.

## Fix

The serial stage [loads and scans nothing](../turns-from-memory.md). A large deletion is prepared beside it, and its turn adds the refs that have come and gone since.
A fact that a retraction has reached is not read again. Refs are counted as they are read, so the refusal comes at the limit.

## Cost

One that is saved still stops other writes while its facts are applied and logged, for 0.3 to 1.1 s at 300,000.

## Tests

`SerialStageTest`, and `MissedTurnsTest.partiesThatKeepGainingRefsAreDeletedWithAllOfThem`.
