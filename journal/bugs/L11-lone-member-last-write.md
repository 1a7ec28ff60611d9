# L11: a lone log member took a damaged write for a torn one

## Found by

The journal admitted it, and a model that tested admitted faults reproduced it.

## How it showed

The only member was killed just after an acknowledgment, and one bit of that write was flipped. It cut the write off, and gave its number again.

## Cause

Only a later entry shows that a write had been synced, and a quiet journal added one after 150 ms.

## Fix

A lone member replies only once a later write is synced too. Under load that is the next group of entries, and otherwise a watermark
that it writes at once. This holds for promises and refs as for transactions. Damage that destroys a write together with everything after it still
looks like a torn end, which one disk cannot rule out.

## Tried and failed

Calling a last entry of full length with a bad checksum damage was rejected without a trial: a torn write can have its full length, and a power cut would then need an operator.

## Cost

Two syncs in the place of one for each commit of an embedded database or a group of one. Not measured. No format changes.

## Tests

`DiskTest.aLoneNodeDoesNotTakeADamagedWriteThatItHasJustAcknowledgedForATornOne`. The check `lone_member_last_write`.
