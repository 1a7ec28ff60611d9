# W372: `find` left out a subject whose key was damaged

## Found by

A model that tested the fixes of erasure.

## How it showed

After one bit of a stored key had flipped, `find` gave one of two people with a name. 0.7.0 failed instead.

## Cause

It looked for lost values only in the entities that had been noted as unread, and this value had been read before the damage.

## Fix

If a subject with the text's hash has no usable key, `find` looks through the attribute for that subject's values.

## Cost

Such a call scans the attribute.

## Tests

`SealFaultsTest.aDamagedKeyStopsFindsOfItsValue`.
