# W374: `find` passed over a lost value whose subject had a second key

## Found by

A model that tested the fixes of erasure.

## How it showed

It gave nothing and no error, whatever sweeps followed.

## Cause

A value was noted as unread only if its subject had no key at all.

## Fix

Every value that does not open is noted, and `find` fails beside one of the text's length.

## Cost

A damaged value, or one copied from another attribute, stops those searches too once a sweep has read it, until it is replaced.

## Tests

`SealFaultsTest.aLostValueStopsFindsThoughItsSubjectHasASecondKey`.
