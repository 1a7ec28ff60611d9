# C133: indexers signed checkpoints that nobody waited for

## Found by

A model that checked a record of clients' requests.

## How it showed

After 200 callers had given up on paused indexers, the next checkpoint took 38.7 s. In the record, nearly every checkpoint failed for over a minute after a loss of power.

## Cause

A turn signed each size apart, and dropped no request. C126 mended that for a turn that succeeds, and the check held with that alone. But after a failure each of up to 64 sizes was still tried alone,
and with storage away every try takes seconds. That this is what the record met is inferred.

## Fix

After a failure each half is tried apart, so two passes finish a turn once storage is back. No pass is made for a request that has waited longer than any caller does: 10 s, or a minute for an export.

A request still carries no deadline of its own, so one whose caller left sooner may share a pass.

## Cost

None in a turn that succeeds. No change of protocol.

## Tests

`ExportTest.checkpointsThatFailSlowlyAreNotTriedOnceTheirCallersHaveLeft`; the check `abandoned_checkpoints`.
