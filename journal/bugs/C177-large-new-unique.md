# C177: making a large attribute unique, with no index, holds up writes

Open. It is what is left of [C32](C32-new-unique.md).

## Cause

The writer's interim index holds a million values for each GiB of heap, and 3 million at most. With more, the serial stage reads every value for the check, and for each write of the attribute that it judges again.

## Fix

None yet. Adding `db/index` first avoids it. Refusing the change until then would end it, but would break programs that follow the released manual.

## Tests

`EffortTest.norIsOneThatOutgrowsTheWritersMemory`, which is expected to fail.
